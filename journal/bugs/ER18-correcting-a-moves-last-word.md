# ER18: correcting a move's last word split the sentence

**Found by** the tester of reviewing.

**How it showed.** The new word stayed behind when the move was rejected.

**Cause.** Reject takes back what lies between moved letters. Nothing said that a word at the edge belonged with them.

**Fix.** What replaces moved words, and the typing that goes on from it, gets the move's mark.

**Cost.** Such a word shows in the mover's colour. Text from an input method, or from a program, gets no such mark.

**Test.** `web/test/suggested-moves.test.ts`.
