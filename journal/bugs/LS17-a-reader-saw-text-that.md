# LS17: a reader saw text that 1.1 had dropped

**Found by** the tester of the laptops.

**How it showed.** After the upgrade a reader's `text()` was "The fee is 100250." This is also KN113.

**Cause.** Only a writer turned the mark `dropped` into Hides.

**Fix.** A reader lays the same Hides over its own text, and never sends them. It takes them off before a cut or an answer, and lays them again after.
Leaving the words out of `text()` alone would have put it out of step with Deltas and patches.

**Cost.** In such a book, a reader copies and reads the text at each cut and each catching up. A commenter, one whose pin expires and a writer that
has yet to sync still see the words, and so does everybody past 50,000 passages.

**Test.** `internal/replica/crossed_test.go`.
