# SY7: the fallback built a new paragraph from the old one's words

**How it showed.** A co-editor's late deletion of the old paragraph then took the new one's spaces and common words.

**Cause.** It compared words, to guess what the laptop had done.

**Fix.** `recovered.Replay` makes the laptop's own patch again, where the paragraphs that it touched are unchanged. Elsewhere the
laptop's paragraphs are added as recovered, and each deletion or format that is not made is listed in the notice. SY9, SY10 and
SY13 go with that.

In 10,000 random merges, 3,447 are now exact, where 1,436 were. None loses a word. With a vocabulary of only 3, 10 or 50 words, 2,
2 and 1 do, where 0, 1 and 1 did: paragraphs that are equal by chance are then taken for each other.

**Tests.** `TestANewParagraphSurvivesTheDeletionOfTheOldOne`, `TestReplayLosesNoWordAndListsWhatItSkips`, and the random
disasters, which now judge deletions and formats.

**Cost.** The result is no longer `diff3`'s, so that comparison has gone. The list errs towards naming a deletion that a co-editor
has made too.
