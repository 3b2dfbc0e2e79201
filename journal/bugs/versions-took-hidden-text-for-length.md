# No version was kept when a short text with much hidden text was wiped

**Found by** `TestAShortTextIsKeptTooButOrdinaryRevisingIsNot`, once replacements were placed differently.

**How it showed.** A poem of 630 characters had been revised, and was then replaced by "x". No version had it.

**Cause.** The search for large deletions takes the highest number that an edit names as a lower bound on the text's length. Hidden characters have numbers too, so it took the poem for 3,126 characters.

**Fix.** A snapshot of up to 16 kB is loaded, and not guessed at. A text of under 4,000 characters with a larger snapshot can still be misjudged.

**Test.** The same one.
