# BR5: the fallback takes equal words for the same words

**Still open.** No method can close it.

**How it showed.** Against the exact merge, `Replay` lacked a word in 81, 44, 14 and 2 of 100,000 random merges, with vocabularies of
2, 3, 10 and 50 words. With unique words it never has.

**Cause.** Turning off one rule after another left these counts:

| | 2 | 3 | 10 | 50 |
| --- | --: | --: | --: | --: |
| as it is | 81 | 44 | 14 | 2 |
| if it adds a paragraph even though the text has gained an equal one nearby | 34 | 20 | 5 | 0 |
| and places no edit by its neighbours (AU7) | 12 | 14 | 4 | 0 |

So there are two kinds. Both sides have added equal paragraphs, and only one is kept. Or one side has deleted some words and typed
the same again, or has left words that read the same, and the other side's deletion takes those too.

**Why it stays.** Each has a twin with the same base, change and current text, and another right answer. The equal paragraph may be the
laptop's own, brought in by a copy of its disk, by a merge (BR4) or by hand. And the co-editor may have done nothing. To lose no word in
the first history, the fallback would have to double a whole backlog in its twin (SY8), or never delete (SY9). The first rule's words are
still in the text once, and the version from before the fallback has the second's.

**Test.** `TestReplayTellsACoEditorsWordsFromEqualOnes`, marked as expected to fail.
