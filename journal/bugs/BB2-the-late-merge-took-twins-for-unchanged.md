# BB2: the owner's late merge took twins and splices for unchanged paragraphs

**How it showed.** With tiny vocabularies it lost a word more often than the laptop's fallback; see [BR5](BR5-the-fallback-takes-equal-words-for-the-same.md).

**Cause.** It paired the base with the current text only where that was sure, but with the laptop's text by a plain diff. So it took "He left." for
untouched where the laptop had spliced it from two paragraphs, or had kept the other of two twins.

**Fix.** One rule pairs both sides. All that lies between two sure pairs counts as typed.

| merges of 100,000 that lose a word and do not list it; vocabulary | 2 | 3 | 10 |
| --- | --: | --: | --: |
| before | 10 | 11 | 7 |
| **now** | **6** | **6** | **3** |
| the laptop's fallback | 4 | 4 | 2 |
| release 1.0 | 6 | 6 | 2 |

**What stays.** In each of the 15, somebody deleted words and typed the same again. If that was a co-editor, it is BR5's rest, and the notice warned already.
If it was in the lost log, the owner has the same three texts as if nothing had been typed, so it cannot match the fallback, which has the patch.
Those words go with a co-editor's deletion. The notice now warns of this whenever others have changed a paragraph of the base, and the laptop's copy has them.

**Tests.** `TestMergeTakesNoTwinOrSpliceForAnUnchangedParagraph`, `TestMergeWarnsOfTypingThatItCannotSee`, and `TestMergeListsNoDeletionOfAParagraphThatTheLaptopHas`.

**Cost.** With ten words, 25.5% of these merges are exact, where 25.9% were.
