# NS11: a node that was being removed said that it was ready, even when cut off

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** Its replacement had not started, so it still voted in every group. A rollout that went by `/readyz` would have stopped a second node.

**Cause.** It judged only the groups that the layout gives it, which were none.

**Fix.** It also judges every group in which it votes.

**Cost.** A node may be unready for a moment, between losing its vote and hearing of that.

**Test.** `TestARemovedNodeThatStillVotesIsNotReadyAlone`.
