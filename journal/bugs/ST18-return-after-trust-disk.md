# ST18: a sound node that returned after `--trust-disk` stopped all saving

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Elections looped.

**Cause.** It had applied entries that the others lacked, under terms that they used again, and acknowledged theirs as its own.

**Fix.** A replica that goes on without a member moves to a new range of terms. A replica that may differ from a leader of a later
range empties itself and copies, once the node has kept a copy of its files (`raftstore/loss.go`). This is for each group, since other
groups may need that node.

The first form gave up a finished copy again whenever a late message came, if the copy ended in the earlier range. Under load that went
on for many seconds. A replica now remembers the range that it agrees with.

**Test.** `TestANodeThatReturnsAfterTrustDiskDoesNotStopTheOthers`, `TestLossSeeds`.

**Cost and limits.** The operator must delete the kept files.

**Attacked.** Trusting an old disk a second time brought the bug back (BS2).
