# EV7: after an undo, the report still said that a passage was deleted

**Found by** the tester who wrote in the editor, whose report calls it EW7.

**How it showed.** Ben had typed offline in a paragraph that Ann deleted. She undid that, and the text was right. His report still offered "Move to cursor", which pulled his words out of it.

**Cause.** A stray was found once, and lasted as long as its own words.

**Fix.** After each change, stranded typing leaves the report if its passage reads again as its writer had it. That goes by the quoted words, since the report does not store the IDs of deleted ones. It changes no text.

**Cost.** A stray stays if the passage was also reworded before it came back, or its quote was shortened.

**Test.** `TestTypingInADeletedParagraphIsNoLongerPointedOutOnceThatIsBack`.
