# EZ2: a moved struck break stays

**Found by** the laws of `web/test/laws.test.ts`, on fresh seeds.

**How it showed.** In 9 of 360 histories of the book with lists, a table and a note, Accept all gave other blocks than the plain edits. No letter was
wrong in the eight that were read.

**Cause.** From reading: struck letters stay struck when they are moved, but the copy of a struck marker is only an insertion.

**Fix.** None yet. It was found too late to try one.

**Cost.** None.

**Test.** `web/test/laws.test.ts`, marked as expected to fail.
