# YK3: first words of a rearranged paragraph stayed behind (in part open)

**Found by** the tester who attacked [the fix of ED3](../a-marker-follows-its-words.md), in 5 of 600 histories in which the co-editor also moves text. Before that fix 31 were wrong.

**How it showed.** Ben, offline, moved a paragraph's last word to its start, and typed before that. He came back between Ann's cut of its words and her paste. What he had typed stayed behind.

**Cause.** His move saves that word from her cut, so the paragraph still had old words on its line, and the mend took it for one that had not been left.

**Fix.** Words that he has moved in front of the clipboard's first letter do not count. His own are hung on the first of those, which her paste takes.

**Still open.** After a reload, a paste no longer knows which words and notes are new, since IDs do not last. And his undo of a move, after her paste, can join two paragraphs.

**Tests.** `TestFirstWordsFollowAParagraphThatTheirWriterHasRearranged`. `TestUndoneMovesOfOneParagraphJoinNoOthers` is expected to fail.
