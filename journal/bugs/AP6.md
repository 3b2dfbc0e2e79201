# AP6: only a stream's first chunk had the quote's link or comment

**Found by** the tester of the API.

**How it showed.** "the new study", streamed over a linked "the old report", had the link on "the". Italics stopped at a newline, and in a heading each streamed line became a heading.

**Cause.** A chunk took the format that typing there would, and not that of its suggestion.

**Fix.** It takes the format of the suggestion's last word, or else of its quote. If it starts a new line, the line before gives up the block's style, as in one replacement. It cost nothing.

**Test.** `TestAStreamThatIsAcceptedReadsAsTheSameReplacementMadeOutright`, over 2,000 random ways of cutting chunks.
