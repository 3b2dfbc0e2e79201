# QV4: a mended note came back uncorrected

**Found by** the tester who attacked the fix of [QQ2](QQ2-a-rescued-reference-lost-its-note.md), which caused it.

**How it showed.** Ann corrected a note from "page 12" to "chapter 3", and deleted the sentence that cited it. Ben, apart, moved the reference. The note
came back with "page 12". If Ann then undid her deletion, it had both.

**Cause.** The mend kept the mover's letters with a claim that beat every Hide, and knew nothing of the deleter's own.

**Fix.** The Hides of the note's marker say which deletion took it. The mend takes those back in a copy of the deleter's side, reads the note there, and
cancels just those Hides of it. If no words would be left, it keeps the mover's whole note.

**Still open.** A cut erases deleted words. If one comes before the mover has heard of the correction, no side of his merge has it.

| option | the note then reads |
| --- | --- |
| Keep all that the mover has. | "Gibbon, page 12", which looks right and is not. It was "Gibbon, chapter 3page 12" after the deleter's undo, even with no cut. |
| **Cancel only the note's deletion.** | "Gibbon, ". No saved correction is reversed. |
| A cut erases hidden letters only once they close. | Built. "Gibbon, chapter 3" if the mover is back within three cuts, and "Gibbon, " after four or more, as before. It changes the digest of every cut that has hidden text, and keeps all deleted words for ten minutes more, so it was dropped. |
| The deleter's open editor adds the rest from its undo stack. | Not built. It would help only until that page is closed. |

So the cure for a long absence is to keep deleted words for as long as any laptop is away, which is what Stet promises not to do.

**Cost.** One more copy and reading of the text for each note that comes back.

**Test.** `TestANoteComesBackAsItsDeleterHadIt` in `internal/replica/notes_test.go`, and a marked one for what is open.
