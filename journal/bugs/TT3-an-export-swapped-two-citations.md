# TT3: an export swapped two citations, if a note with two references had a copy with its id

**Found by** a tester of the fixes to footnotes and Word comments, on real processes.

**How it showed.** Two sentences referred to one note, and a third to a copy of it with the same id. The export gave the second the copy, and the third the original.

**Cause.** The fix of [TL8](TL8-two-notes-with-one-id-in-an-export.md) paired the second note with the second reference, however many there were.

**Fix.** That is done only if there are as many of each. Otherwise a note has the references between it and the one before, which is where the editor puts them.

**Test.** `TestANoteWithTwoReferencesKeepsThemBesideItsCopy`, in convert.

**Cost.** If the numbers differ, a copy with no reference there stays in the export's body, as it did before TL8.

**Attacked.** A note with two references and a copy came back rightly from Word, Markdown and HTML, untouched or edited.
