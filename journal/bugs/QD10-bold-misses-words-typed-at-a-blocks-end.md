# QD10. Words typed at the end of a paragraph that a co-editor makes bold stay plain, if its last character is deleted

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann makes "One two." bold. Ben, offline, adds " three." and then deletes the old full stop. Or Ann deletes it. The result: {bold:One two} three.

**Cause.** text/mend_marks.go `LookAtBlockEnds` gives up if the last character does not show.

**Fix.** Bold [grows by itself](EG8-bold-spreads-over-a-new-chapter.md) again.

**Test.** `TestEditsMadeApartMergeAsMeant`.
