# Tracing words: which may a late merge leave in place?

**The problem.** The owner's late merge deleted each changed paragraph and typed it anew. A co-editor's offline edits then merged exactly, into the
deleted copy ([WG2](bugs/WG2-a-late-merge-displaced-offline-edits.md)). But to leave a word in place is to claim that it is the base's very own. If the claim
is wrong, the co-editor's deletion of the base's word takes one that they never saw.

**The symptom had changed.** The co-editor's word used to land at the paragraph's end, and now landed at the end of the one before. The merge inserts its copy before
the old paragraph, so the word follows a new line break that its writer had not seen. That looks like a tie, and [the mending](mending-ties.md) moves it back.
With `mendTies` switched off, the old symptom returns.

## Why the earlier attempt lost a word

It compared words only in paragraphs that read differently. One in which a word had been deleted and typed again reads as before, so it was left alone,
and the co-editor's deletion took the new word. The old merge had that hole too. It was often covered up, because each deletion that the old merge undid left a spare
copy for the count. That attempt's code is gone, so this is its page's account, repeated in the second row below.

## The rule

**A character stays only if it is certainly the base's own, and from just one place. Every other is typed.** That two words read the same is no evidence.

1. **Which are old?** The offered state knows, as long as the base's cut is pinned in it: that is what a pin keeps. The newest backup holds one, and so does each laptop
   whose state became a base. `Doc.Origins` reads it off, and also says which old characters were neighbours, with no tombstone between them.
2. **Where is each from?** The old characters form unbroken pieces of the base, in order. Place each as early as possible, and then as late as possible. The truth lies between,
   so where the two agree it is known. There is no diff and no score, and it takes two passes of substring search.
3. **A paragraph that reads as before is no exception,** if its characters are known to be others.

So, where others have not changed the paragraph in the log, each character of the state is either the very one that the exact merge has, or a new one that no offline deletion can name.
Conflicts are settled as before, but a line break that is traced now ends one, so it leaves the next paragraph alone.

## Numbers

A random change of 60 words is merged, and a random offline change follows. Each row has 20,000 cases for each vocabulary (`TestMergeLosesNoWordToAnOfflineChange`, with one line of the code changed).

| merge | lose a word, with 2 / 3 / 10 words | exact text, if no word repeats | with 2 words |
| --- | --- | --: | --: |
| whole paragraphs, with nothing known of their typing | 6 / 4 / 0 | 50.6% | 48.9% |
| the rule without its third part | 9 / 5 / 0 | 100% | 97.6% |
| the rule, but a piece with two places takes the later | 84 / 52 / 16 | 100% | 98.4% |
| **the rule, in 100,000 cases each** | **0 / 0 / 0** | 100% | 97.8% |

The price of the second part is that a piece with two possible places is typed anew: in 14% of these merges with two words, 4% with ten, and none if no word repeats.

Those tests derive the origins from the change. `TestOriginsAreTrue` checks the engine's, over 200,000 histories with cuts, Hides and moves. It found one wrong guess: that neighbours in the
stored order were neighbours in the base. An earlier move may have held one of them, with other text between the two that has since been deleted.

## Options that were not built

- **A diff of words.** It guesses which twin is left, as the third row does. Spaces are twins too, and the wrong one joins two words.
- **Keeps on the words that stay.** They would undo the very deletions that should hold, and do nothing against a final one.
- **Names under the base's cut** would settle twins and moves too. But a merged state is stored as its text alone, so that needs another stored form for bases.

## Moves

The rule above still retyped what the lost log had moved ([WG3](bugs/WG3-a-late-merge-retypes-what-it-cannot-trace.md)), and a laptop's own fallback did so too. Teaching passages and conflicts
about moves would have touched every rule of the fallback. Instead **each move is made first, in the base and in the current text alike.** What is left is a change without moves, which the old rules merge.
So a wrong move can misplace text but lose none. A move whose ends are not surely in the current text stays a deletion and a copy.

A laptop knows its moves by ID. The service knows which old characters have been displaced, and which of those were neighbours. Each such piece is traced if it has one place in what is left of the base.
We first tried to find them by their words, which gave the space at a passage's edge to the wrong side. A co-editor's deletion then joined two words.

`TestMovesLoseNoWord` makes one to three moves and a random change in the real engine, and an offline change follows. Of 6,000 cases none lost a word, and these had just the exact merge's:

| | words | text |
| --- | --: | --: |
| a deletion and a copy | 85.2% | 76.3% |
| **a laptop's fallback** | 100% | 99.1% |
| **a late merge** | 100% | 99.0% |
| a late merge without a pin | 82.6% | 75.4% |

A move of less than a paragraph is half of a change. If the other half was then a conflict, an unmarked paragraph remained that nobody had written. Such moves are now given up.
With paragraphs of two or three like words and no pin, the first case that still leaves a stray word is the 114,089th.

## Without a pin

If the base's cut had no pin, or both logs have made one import, the ages say nothing. There were two choices, each with a price (3,000 cases for each vocabulary):

| | lose a word, with 2 / 10 / 1,000 words, or none twice | exact text, with 1,000 words |
| --- | --- | --: |
| type each changed paragraph anew | 0 / 0 / 0 / 0 | 50% |
| **compare words** | 27 / 8 / 0 / 0 | 84% |

The first silently misplaces every offline word in such a paragraph, and undoes every deletion there. The second loses a word only if the lost log typed it just where an equal one was, and a co-editor
deletes that one. That is [BB2](bugs/BB2-the-late-merge-took-twins-for-unchanged.md), of which the notice warns. We took the second.

A plain diff would keep each "the" that a new sentence shares with the old. So only three words in a row that each version has once are paired, and whatever reads alike on either side of them. That finds
moves too. Twins are still typed anew. Also doubting the twins that such a phrase had settled took the 38 and 10 losses that we first had to 27 and 8.

## What stays

Where new words replace deleted ones, they go before those. A co-editor's offline words in the deleted stretch then follow them, where the exact merge may have the other order.
