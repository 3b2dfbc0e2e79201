# SY7: the fallback built a new paragraph from the old one's words

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A co-editor's late deletion of the old paragraph then took the new one's spaces and common words.

**Cause.** It compared words, to guess what the laptop had done.

**Fix.** `recovered.Replay` makes the laptop's own patch again, where the paragraphs that it touched are unchanged. Elsewhere the
laptop's paragraphs are added as recovered, and each deletion or format that is not made is listed in the notice. SY9, SY10 and
SY13 go with that.

In 10,000 random merges, 3,447 are now exact, where 1,436 were. None loses a word, unless words repeat. BR5 has those counts, and
what its fixes cost in exact merges.

The same 3,000 random disasters (`TestRandomDisastersDropNoText -histories 3000`):

| | 29e7528 | with the fix | after BR5 |
| --- | --: | --: | --: |
| unsent deletions and formats that were made | 776 | 1,431 | 1,436 |
| not made, and listed | 0 | 1,975 | 1,980 |
| not made, and not listed | 2,208 | 0 | 0 |
| surplus copies of letters at the end | 5,976 | 4,639 | 4,668 |

No fallback may add a letter more often than its laptop showed it, which bounds how often a paragraph appears.

**Tests.** `TestANewParagraphSurvivesTheDeletionOfTheOldOne`, `TestReplayLosesNoWordAndListsWhatItSkips`, and the random
disasters, which now judge deletions and formats.

**Cost.** The result is no longer `diff3`'s where that sees a conflict. `TestMergeAgreesWithDiff3` demands the same result elsewhere, and
in a conflict just the one that is promised, with each mark and place. The list errs towards naming a deletion that a co-editor
has made too.
