# QH6: a discard is two commits

**Found by** the tester of the core.

**How it showed.** A server died in a discard, and the book was empty until the call was repeated.

**Cause.** The owner erases the text without reading it, and a laptop then inserts the version.

**Fix.** None yet. One commit needs an entry that erases and inserts, which every replica, the archive and a recovery would have to learn. An ordinary restore in its place would have to load the text, which a discard exists to avoid. The version is not lost.

**Cost.** None.

**Tests.** `TestADiscardThatIsCutOffLeavesSomeText` is expected to fail.
