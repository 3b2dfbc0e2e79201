# LS5: one unsent format put a deleted book into the next of its name

**Found by** the tester of laptops' storage.

**How it showed.** Ann made all of a book italic offline. It was deleted, and another was imported. All her paragraphs were added to that.

**Cause.** The fallback treated the new book as a later version of the old, so each paragraph that she had touched was a conflict, and was recovered whole.

**Fix.** It adds only the characters that the laptop typed, at the end and marked. It makes no deletion, format or move, and replaces no title.
A first version did that after a discard too, and so left deletions unmade. `Ledger.SharesBook` now tells the two apart.

**Cost.** If the same text is imported again after a deletion, unsent words no longer land in their paragraphs. The laptop's copy shows where they were.

Since [AP13](AP13.md) it adds no words either.

**Test.** `TestNothingGoesIntoTheNextBookOfAName`.
