# FI22: two files' new footnotes with one label became one

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Both references led to the first note.

**Cause.** A label is the note's id, and the merge did not look at ids.

**Fix.** A new note whose id has been taken meanwhile gets one that follows from its text and place, so merging again adds
nothing.

**Test.** `TestTwoFilesFootnotesWithOneLabelStayApart`, `TestTwoNotesWithOneLabelAreBothKeptOnce`.

**Cost.** None.
