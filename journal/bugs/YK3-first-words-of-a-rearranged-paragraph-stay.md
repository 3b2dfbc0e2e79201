# YK3: first words of a rearranged paragraph stay behind (open)

**Found by** the tester who attacked [the fix of ED3](../a-marker-follows-its-words.md), in 5 of 600 histories in which the co-editor also moves text. Before that fix 31 were wrong.
This is one of the five. In the others, which were not traced, the co-editor undoes and two paragraphs end joined.

**How it shows.** Ben, offline, moves a paragraph's last word to its start, and types before that. He comes back between Ann's cut of its words and her paste. What he has typed stays behind.

**Cause,** by reading. His move saves that word from her cut, so the paragraph still has old words on its line, and the mend takes it for one that has not been left.

**Test.** `TestFirstWordsFollowAParagraphThatTheirWriterHasRearranged` is expected to fail.
