# RF2: a split and one changed word retype a sentence

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** A Markdown file splits "Good morning, Holmse. I did not…" after the first sentence, and changes "Good" to "Fine". Ann's offline "Holmes" lands at the start of the second paragraph,
and `lost` is empty. HTML with labels is right.

**Cause.** `takeInHalves` in `textdiff/gaps.go` takes a neighbour for a half only if it is exactly the paragraph's start or end, or shares four words in a row with it. Otherwise the old words are deleted, and nothing is in doubt.

**Open.** It was found too late for an attempt. The tester's idea is to take a free neighbour that has most of the words which the paragraph has lost at that end.

**Test.** `TestAnOfflineEditStaysInAHalfThatMarkdownSplitsOffAndChanges` is expected to fail.
