# BB2: the owner's late merge took twins and splices for unchanged paragraphs

**Found by** somebody attacking the fix for BR5.

**Fixed, but for one case that no method can close.**

**How it showed.** With tiny vocabularies it lost a word more often than the laptop's fallback; see [BR5](BR5-the-fallback-takes-equal-words-for-the-same.md).

**Cause.** It paired the base with the current text only where that was sure, but with the laptop's text by a plain diff. So it took "He left." for
untouched where the laptop had spliced it from two paragraphs, or had kept the other of two twins.

**Fix.** One rule pairs both sides. All that lies between two sure pairs counts as typed.

| merges of 100,000 that lose a word and do not list it; vocabulary | 2 | 3 | 10 |
| --- | --: | --: | --: |
| before | 10 | 11 | 7 |
| after this fix | 6 | 6 | 3 |
| the laptop's fallback | 4 | 4 | 2 |
| release 1.0 | 6 | 6 | 2 |

In each of the 15, somebody deleted words and typed the same again. If that was a co-editor, it is BR5's rest. If it was in the lost log, the three
texts are the same as if nothing had been typed.

**A second fix** looks beyond the texts. The offered state knows of many characters when they were logged, and by whom (now `Base.Origins`). A paragraph with
words that are surely newer than the base counts as typed, as in the laptop's fallback. If others have changed it, it is added as recovered. Where all typing is
known, 4, 2 and 0 of the same merges lose a word. This is left out if an import has been repeated, since both logs have typed that.

**What stays, and the proof.** A cut forgets a character's age unless a pin needs it. So two cuts later the state is the same, in its snapshot and in its counts of
edits, as if the laptop had typed the words after the old ones and deleted the new ones again. There the co-editor's deletion must stand (SY3), so it does here.
Keeping all such words would bring back every paragraph that anybody had deleted or changed since the restore. The notice warns whenever others have changed a
paragraph of the base, and the laptop's copy has the words.

**Tests.** The story `recovery-merges-words-that-were-typed-again`, `TestMergeKeepsWordsThatItKnowsWereTypedAgain`, `TestMergeTakesNoTwinOrSpliceForAnUnchangedParagraph`,
`TestMergeWarnsOfTypingThatItCannotSee` and `TestMergeListsNoDeletionOfAParagraphThatTheLaptopHas`. What stays is
`TestALateMergeKeepsWordsThatWereTypedAgainLongAgo`, marked as expected to fail.

**Cost.** With ten words, 25.5% of these merges are exact, where 25.9% were. A paragraph that was deleted and brought back by undo in the lost log counts as typed too.

**Tried again, for 1.3.** To keep what is in doubt without retyping, a paragraph that others had changed was added as recovered if any of its characters was untraced.
The open test still lost its word, which the comparison of words traces to the old one. And two stories that had been exact got back a paragraph that a co-editor had
deleted or changed. So it was taken out. Doubting compared words too would do that to every such paragraph, as the proof says.

**And once more,** by the simplest rule: a character whose age is forgotten counts as typed. The open test then passed, but four stories of late merges failed. It is retyping by another name, so it was taken out.
