# QR1: a note comes back in an earlier wording

**Found by** [a second reader](../second-reading-of-ranks-and-referees.md), in Chromium. The rule behind it is LP16's fix. It is open, and no fix was tried.

**How it shows.** Ben corrects a note from "Gibbon lies" to "Gibbon errs". Ann sees that, and copies its reference. Ben deletes the reference, and so the note.
Ann pastes, and both read "Gibbon lies".

**Cause,** from reading. `seen` in web/editor/content/footnote-places.ts is filled only at the page's own edits, and not at its typing. A co-editor's deletion should fill it too.

**Test.** `web/test/revived-notes.test.ts`, which is expected to fail.
