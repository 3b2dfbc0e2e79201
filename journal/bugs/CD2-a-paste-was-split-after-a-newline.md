# CD2: a long paste was split between a paragraph's newline and its words

**Found by** somebody attacking the fix for SZ1.

**How it showed.** Bob added a paragraph at the end of a paste that had half arrived. The text then had an empty paragraph, and "Mine.Three whole words."
The pasted words had joined his paragraph, and so had its format.

**Cause.** [SZ1](SZ1-a-long-paste-was-split-within-a-word.md)'s fix ended each part after a newline. But a newline opens a paragraph.

**Fix.** A part ends before it.

**Test.** `TestAParagraphAddedToAHalfArrivedPasteTakesNoWordsOfIt`, in `text`. SZ1's test now pastes paragraphs that begin with their newline.

**Attacked.** By reading: a newline at either end of a part, paragraphs longer than a part, and text without spaces. Each part is within its size, and none is empty.
