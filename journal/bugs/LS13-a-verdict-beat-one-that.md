# LS13: a verdict beat one that 1.1 had saved

**Found by** the tester of the laptops.

**How it showed.** Ben rejected a deletion under 1.1. Ann, upgraded and offline, accepted it, and the sentence went.

**Cause.** Release 1.1 kept text by taking its suggestion off, with no Keep, so a new Hide beat that.

**Fix.** A laptop with an unsent verdict that finds the suggestion taken off in the log writes the Keep itself. See [mending what a merge
breaks](../mending-after-a-merge.md).

**Cost.** Two copies of the text, when an unsent verdict meets others' or a cut.

**Test.** `internal/replica/crossed_test.go`.
