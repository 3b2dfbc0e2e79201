# DT1: a discard lost the title

**Found by** [a second reading](../a-second-reading.md).

**Cause.** A discard's first commit is an Erase, which cleared the ledger's title and metadata.

**What failed.** The API remembered them, and set them again in its second commit. If that was broken off, a repeat found none.
Keeping them through every Erase would leave a deleted book's title in its last snapshot.

**Fix.** A discard's Erase says that they stay. It holds none of their text, so there is nothing more to erase.

**Test.** `TestTitlesAndMetadataOutlastADiscardThatIsBrokenOff` in `internal/api`.
