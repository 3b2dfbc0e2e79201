# When the archive must be heard

**The problem.** Only the archive can tell that most disks are old. But asking it at each election would turn its outage into the cluster's.

**The rule.** A disk is swapped only while its node is down. So a group needs no witness while most of its voters have kept running:
one bit in each replica's memory ([witness.go](../internal/store/raftstore/witness.go)). Under an ideal witness, 150 seeds of old disks served nothing old, and 150 of ordinary faults never needed it.
Two simpler rules, kept as planted flaws, do serve old records: taking any one running voter's word, and letting a paused leader go on without an election.
