# ST8: one flipped bit discarded a node's whole disk

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Unrelated damage on two nodes lost a confirmed record. On three, nothing answered again.

**Cause.** A repair set both databases aside, and deleted them unread.

**Fix.** A repair copies every group that still loads into new databases (`raftstore.Salvage`). If a loss is suspected, the old files
are kept.

**Test.** `TestOneFlippedBitDoesNotCostTheOtherGroups`.

**Cost and limits.** A repair rewrites the sound data before the node starts.

**Attacked.** Each step of a repair was read for a crash before the next, and no gap was found.
