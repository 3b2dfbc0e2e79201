# QZ6: a first upload floods the bucket with listings (open)

**Found by** the tester of the operator's tools. The fix of QS7 caused it.

**How it shows.** With 24 partitions, of which one was still uploading, the others made 259 requests a second, nearly all listings. Release 1.2 made 24.

**Cause.** `checkWhole` lists many partitions at once, and forgets every answer beyond the first that has no manifest.

**Fix.** None has been tried. It could list only that partition until it has one.

**Test.** None. The archive's rig has two partitions, and how many listings start before the first answer is a race.
