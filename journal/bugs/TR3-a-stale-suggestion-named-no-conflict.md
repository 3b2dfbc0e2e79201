# TR3: a stale suggestion brought back deleted text, and named no conflict

**How it showed.** A checker fixed one typo in a paragraph that a person had meanwhile deleted. Its suggestion was the whole paragraph, and the answer's `lost` was empty.

**Cause.** A suggested import gives the file's wording wherever it collides with others' changes. That is meant, but nothing said where it had done so.

**Fix.** Each change of others that accepting would take back is listed in `lost`, with its words, in a line that starts with `in conflict`. The command and the editor show those lines.

**Not chosen.** Leaving such a change out would lose a freelancer's rewrite of a paragraph that the writer has cut, and the writer could not even reject it.

**Test.** `TestAnOverlayListsEachChangeOfTheirsThatItTakesBack`.
