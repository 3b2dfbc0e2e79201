# RF2: a split and one changed word retyped a sentence

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** A Markdown file splits "Good morning, Holmse. I did not…" after the first sentence, and changes "Good" to "Fine". Ann's offline "Holmes" lands at the start of the second paragraph,
and `lost` is empty. HTML with labels is right.

**Cause.** `takeInHalves` in `textdiff/gaps.go` takes a neighbour for a half only if it is exactly the paragraph's start or end, or shares four words in a row with it. Otherwise the old words are deleted, and nothing is in doubt.

**Fix.** The words that the paragraph has lost at one end are those before its other half begins. A free neighbour there is a half if at least half of its words are those, and it has half of them.
Only a paragraph that has lost words can take a neighbour in, and the two are then compared word by word. So a wrong guess deletes nothing that the file has.

**Tests.** `TestAnOfflineEditStaysInAHalfThatMarkdownSplitsOffAndChanges`, and the one after it.
