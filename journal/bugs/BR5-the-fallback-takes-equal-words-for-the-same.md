# BR5: the fallback takes equal words for the same words

**Found by** somebody attacking the fix for SY9.

**Fixed, but for one case that no method can close.**

**How it showed.** Against the exact merge, `Replay` lost a word far more often than 1.0's merge, given few enough words. With unique words it never has.

**Causes, and fixes.**

1. It dropped a paragraph if the text had gained an equal one nearby, in case that was the laptop's own. The ledger now decides. If the laptop's
   stream holds nothing but what it pushed, and the manuscript has never been restored, its edits cannot have arrived, and both are kept (`Replay`).
   Otherwise one is kept, as in 1.0, and the notice lists it (`Complete`, and the owner's `Merge`).
2. [AU7](AU7-a-retired-laptop-doubles-a-paragraph.md)'s rule deleted words in a paragraph that a co-editor had changed. It now places only typing and formats. It adds all
   that was typed and takes nothing away, so it can lose no word.
3. If the laptop had deleted a word and typed it again, its paragraph counted as unchanged, and went with a co-editor's deletion. The patch shows the typing.
4. A deletion across a line break can leave a paragraph that reads as before, and ends with the next one's word. Such a paragraph now counts as changed.

In how many of the same 100,000 merges some word is there less often than in the exact merge. The first row is `recovered.Merge` of 29e7528:

| words in the vocabulary | 2 | 3 | 10 | 50 |
| --- | --: | --: | --: | --: |
| release 1.0 | 6 | 6 | 2 | 2 |
| `Replay`, before | 81 | 44 | 14 | 2 |
| after fixes 1 and 2 | 13 | 14 | 5 | 0 |
| and 3 | 10 | 10 | 3 | 0 |
| **and 4, as it is** | **4** | **4** | **2** | **0** |
| `Complete`, apart from the paragraphs that it lists | 4 | 4 | 2 | 0 |
| `Complete`, with those | 44 | 26 | 10 | 2 |
| the owner's `Merge`, apart from those that it lists | 10 | 11 | 7 | 0 |
| the owner's `Merge`, with those | 82 | 55 | 19 | 3 |

The owner's merge has only the two texts, and so lacked fixes 3 and 4 on the laptop's side; [BB2](BB2-the-late-merge-took-twins-for-unchanged.md) gave it the second. In its place 1.0 made no deletion at all (SY3).

**What stays, and the proof.** A co-editor deletes "Yes." and types it again, while the laptop deletes it. Once a cut has renamed the characters, and the pin
is gone, the laptop and the service hold the same text as if the co-editor had done nothing. There the word must go (SY9), so it goes here. The ten merges
that `Replay` still gets wrong are not 1.0's: that made no deletion next to another's change. The notice of a fallback that deletes anything now warns of
this, and the version from before it has the words.

**Tests.** `TestReplayLosesNoMoreWordsThanRelease1` (all of it in `make fallback`), `TestReplay`, `TestCompleteListsWhatTheTextHasAlready`,
`TestADeletionIsSaidToBeInDoubt`, and the story `fallback-keeps-a-paragraph-that-a-co-editor-has-too`. What stays is
`TestReplayTellsACoEditorsWordsFromEqualOnes`, marked as expected to fail.

**Cost.** More paragraphs are marked. With 50 words, 31% of the merges are exact, where about 34% were.

**Attacked.** Each of the owner's 28 losses was traced, which gave BB2.
