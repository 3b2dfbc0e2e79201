# QX3: a mend turned "$1,500" into "$5001,"

**Found by** the tester of the core. It was new in 1.3.

**How it showed.** Ann typed over "$500", undid that, and typed "1," after the "$". A later undo anywhere moved it to the word's end.

**Cause.** `landing` took the undone correction for a letter that she had just erased, and typed inside it. That is what `ClearOldWords` moves out.

**Fix.** Typing does not enter text that is noted as an undone correction.

**Cost.** One look-up, for a key just before one's own hidden letter.

**Test.** `TestWhatIsAddedToAnOldWordAfterTheUndoStays`.
