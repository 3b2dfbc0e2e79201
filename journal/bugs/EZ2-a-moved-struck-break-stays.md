# EZ2: a moved struck break stays

**Found by** the laws of `web/test/laws.test.ts`, on fresh seeds.

**How it showed.** In 9 of 360 histories of the book with lists, a table and a note, Accept all gave other blocks than the plain edits. No letter was
wrong in the eight that were read.

**Cause.** A drag kept struck letters struck, but not struck markers. The cause of the rest is not known.

**Fix.** A drag keeps both, as a paste does. That left 6 of the 360.

**Cost.** None.

**Test.** `web/test/laws.test.ts`, marked as expected to fail.
