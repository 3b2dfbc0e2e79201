# UW2: repeating a merge of moved sections is not always empty

In seed 4116 of `make soak-imports`, one side moves a section and adds another, and the other changes a line. The merge is right. But merging the same file into the result gives a patch that adds sections again.
We guess that the two comparisons with the base disagree on which of some like sections has moved.

The importer never applies a repeat's patch, since the receipt shows that the file has been imported. So, by reading, such a repeat is at worst refused, where it should succeed and change nothing.

**Fix.** A merge that would add or remove blocks is a conflict if something has moved, and both sides already have the same blocks in the same order. The importer takes a conflict in the repeat of a merged import to mean that nothing is left to do.

**Cost.** Such a merge compares the two sides once more.

**Test.** `TestRepeatingAMergeOfMovedSectionsAddsNothing`.
