# RT2: a merged cell was mended twice

**Found by** the seeded test of [returns](../reading-before-pushing.md).

**How it showed.** Two writers each added a row beside a merged cell. The later one's row was logged, and it caught up again before its mend was. The cell then spanned a row too few.

**Cause.** In the log, the cell did not yet reach its last row, so that row's first cell had slid into its column. The second mend took that for a cell in its place.

**Fix.** A cell whose column is one of the merged cell's neighbours is not in its place.

**Cost.** None.

**Tests.** `TestAReturnReadsTheSameHoweverItIsTimed`, with the story "merged cell" at seed 20.
