# EZ2: a moved struck break stays

**Found by** the laws of `web/test/laws.test.ts`, on fresh seeds.

**How it showed.** In 9 of 360 histories of the book with lists, a table and a note, Accept all gave other blocks than the plain edits. No letter was
wrong in the eight that were read.

**Cause.** A drag kept struck letters struck, but not struck markers. The cause of the rest is not known.

**Fix.** A drag keeps both, as a paste does. That left 6 of the 360.

**Cost.** None.

**Test.** `web/test/laws.test.ts`, marked as expected to fail.

## A second cause

An editor has no end markers, so a paste made new, unstruck ones for a struck note or table. They outlived the verdict, and kept the words around them apart.
They are now struck with their container. That was at work in 9 of the 12 failures in 700 histories.

What is left is where a note stands. It is placed by the text as it shows, with struck breaks, and the verdict does not place it again.

**What failed.** Keeping the strikes in any edit that inserts a whole note cured seed 375 of `make suggestions`, where a note that is put back revives a struck letter.
But it struck newly typed words in seed 241, and was undone.
