# TN2: a passage that was dragged with *Suggest* on left two notes with one id

**Found by** a tester of TL8's fix, in Chromium with a real server.

**How it showed.** The Word export gave the moved reference the struck-out note, and put the live one in the body.

**Cause.** The editor sees a move, so it keeps the id. The binding then brings the original back as a tracked deletion.

**Fix.** That of TL8 in exports, which pairs the second note of an id with the second reference. The tester's case passes with it.

**Test.** `TestTwoNotesWithOneIDAreExportedWithTheirOwnReferences`, in convert.
