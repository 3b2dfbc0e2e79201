# DT1 (open): a discard that is broken off loses the title

**Found by** [a second reading](../a-second-reading.md). Every discard lost the title and metadata then.

**Cause.** A discard's first commit is an Erase, which clears the ledger's details. The API remembers them, and sets them again in its second commit.
If that fails, a repeat finds none.

**Untried.** The owner could log them in the first commit, which takes a new kind of entry. Keeping them through every Erase would leave a deleted book's title in its last snapshot.

**Test.** `TestTitlesAndMetadataOutlastADiscardThatIsBrokenOff` in `internal/api` is expected to fail.
