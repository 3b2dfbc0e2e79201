# OL2: a verdict or an undo took a merged cell's rows away

**Found by** `make suggestions`, in seeds 19 and 245.

**How it showed.** A table had a row that spans covered wholly. After a verdict or an undo that changed the cells of any table, those spans were gone, and the row had cells again.

**Cause.** Spans are counted again after such a step. A row with no cells is stored as one marker, with no id, and the count did not see it. Likewise, a span that reached beyond its table was cut to fit, just as an undo brought its rows back.

**Fix.** No span is counted in a table that has such a row, and none that reached beyond its table.

**Cost.** In such a table, two writers who add rows at once can leave a span one short.

**Tests.** `TestASpanOverARowWithNoCellsIsNotCountedAgain`, and "an undone rejection gives a merged cell its rows back".

**What stays.** In about 1 of 60 seeds of "one suggested edit is exact" (20 is the first), accepting what was typed over a selection gives other blocks than the plain edit. In seed 20 a span loses a row.
From reading, the row is suggested anew below the struck one, where the span does not reach. It has no marked test; `STET_SEED=20` shows it.
