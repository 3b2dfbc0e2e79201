# EG8. Making a paragraph's last word bold makes a co-editor's whole new chapter bold

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, starts a chapter after a paragraph. Ann, on a Go laptop with the default options, makes the last word of that paragraph bold, or adds a bold title there. The result: All of Ben's chapter is bold.

**Cause,** in release 1.2. `text.DefaultTypes` declares bold, italic, underline, strike and code without `InBlock`, so only undeclared marks stop at a block's end.

**Fix.** Bold grows as in Peritext. The later laptop gives the new blocks back the formats that their writer saw, unless the mark goes on past them (`LookAtBlockEnds`).
A mark on typed text ends on a fence, and needs no mend.

**What failed.** At first bold stopped at a block's end, and a mend carried it on over a co-editor's words. Where no mend is written ([BE4](../mending-ties.md#what-is-left-be4)), that was worse than 1.2.
Now such a merge reads as it did in 1.2.

**Cost.** Three passes over the runs, when typing crosses a growing mark.

**Tests.** `TestEditsMadeApartMergeAsMeant`, `TestBoldAtABlocksEndGrowsWithoutAMend`, `TestNewBlocksKeepTheirFormats`.
