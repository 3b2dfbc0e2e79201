# FI5: moving a paragraph in a file lost what the format lacks

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Two paragraphs were swapped. A comment lost its anchor, or a citation changed paragraphs, and nothing was
listed.

**Cause.** A comparison by words turned each paragraph into the other, and inserted the file's text.

**Fix.** `textdiff.Diff` first finds the blocks that have moved, with or without changes, and `Carry` inserts the manuscript's
own. Where words move otherwise, or go, and leave behind something that the file does not show, that is listed.

**Test.** `TestMovingAParagraphInAFileKeepsWhatTheFormatLacksOrSaysSo`, `TestWhatAFileLacksFollowsItsWordsOrIsListed`,
`TestMovesAndConcurrentEditsAreExactListedOrRefused`.

**Cost.** A moved paragraph is deleted and inserted whole.

**Failed attempts.** The first search for words that had moved also took a deleted word for one, if it ended as its neighbour does.
And a block of which most words had moved counted as moved, so its type left the rest in silence, in about 1 of 2,000 rounds.

**Attacked.** Common words found [BI7](BI7-common-words-moved-without-their-marks.md). Of 10,000 rounds in each format, four in Word failed.
In each a citation that Word does not show had followed its words, and the model wanted it left behind. The model now accepts
either, only where both give the same file.
