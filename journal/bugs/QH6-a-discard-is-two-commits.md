# QH6: a discard is two commits

**Found by** the tester of the core.

**How it showed.** A server died in a discard, and the book was empty until the call was repeated.

**Cause.** The owner erases the text without reading it, and a laptop then inserts the version.

**A wrong guess** was that one commit needs a new kind of entry. A commit can hold several entries, and an erased text is always the same: empty, at cut 0.

**Fix.** The API writes the version's edits for an empty text, and sends them with its call. The owner logs them, with their receipt, in the commit that erases.
No stored format changes. The note of which text the call meant is no longer needed. A version that is too large is now refused before anything is erased.

**Cost.** A call between nodes can carry up to 64 MiB, and does not wait in the queue for large pushes. Only an admin can make one.

**Tests.** `TestADiscardThatIsCutOffLeavesSomeText` and `TestADiscardThatMeetsItsRepeatLeavesTheVersion`.
