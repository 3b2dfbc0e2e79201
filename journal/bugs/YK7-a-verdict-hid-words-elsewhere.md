# YK7: a verdict hid words elsewhere (in part open)

**Found by** an audit, once.

**How it showed.** Ann moved a paragraph that Ben, apart, deleted, and then she undid her move. The paragraph stayed. It vanished at the next verdict, anywhere in the book.

**Tracing it.** A law says that a verdict on a new letter changes nothing else. It held in 5,000 random histories of moves, deletions and undos. It broke in 12 of 8,000 once laptops could send without reading, across a cut.

**Cause.** Words that only an undone move had saved are due to be hidden, and each verdict looks for such words. The later laptop should have hidden them. But an answer with a cut and the laptop's own edits is
mended as the text was just before the first of those, and here the undo or the record of the rescue came after that.

**Fix.** Such a laptop looks again once it has the whole answer. Doing so only for its own moves and undos left 7 of the 12. Doing so also when its mend has just recorded a rescue left none.

**Cost.** One pass over the text for such an answer, if the book has a rescue on record.

**Still open.** A laptop that has the undo, but not yet the mend, hides those words with its next verdict. An audit saw that once, with one space, four seconds after another laptop had written the mend.
The text ends the same, but the audit reports it as an edit that does not show as it was made. The cure is for a verdict to end only the rescues that its own suggestion made. It has no test.

**Test.** `TestLawsOfVerdictsAfterRescues`, with the seeds that failed.
