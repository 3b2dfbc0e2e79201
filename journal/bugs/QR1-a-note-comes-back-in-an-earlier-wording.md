# QR1: a note comes back in an earlier wording

**Found by** [a second reader](../second-reading-of-ranks-and-referees.md), in Chromium. The rule behind it is LP16's fix.

**How it shows.** Ben corrects a note from "Gibbon lies" to "Gibbon errs". Ann sees that, and copies its reference. Ben deletes the reference, and so the note.
Ann pastes, and both read "Gibbon lies".

**Cause.** `seen` in web/editor/content/footnote-places.ts was filled only at the page's own edits, and not at its typing.

**Fix.** Every change but typing fills it, also a co-editor's.

**Cost.** One pass over the top-level blocks for each such change.

**Test.** `web/test/revived-notes.test.ts`.
