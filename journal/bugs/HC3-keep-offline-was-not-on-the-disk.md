# HC3: `keepOffline()` was forgotten if the client was closed at once

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** In Chromium, offline, `await doc.keepOffline(); await stet.close()` left a pin that expires, three times of three. Edits on a long
trip would then be merged by paragraphs.

**Cause.** The engine answered before its write was on the disk, and closing ends the worker.

**Fix.** It answers once the disk has it, and with an error if the disk is failing.

**Test.** "keepOffline() holds though the client is closed as soon as it resolves", in web/test/tabs.test.ts.

**Cost.** None.
