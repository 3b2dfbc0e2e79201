# TP1: the audit of a recovery failed a sound run

**Found by** the tester who checked the record against every promise. The bug is in the checker, and no promise was broken.

**How it showed.** `make audit-recovery SEED=41002` reported lost edits and wrong readings, all in one manuscript.

**Cause.** If nobody was sent the entries just before a snapshot, the judge guesses that they held every edit that was pushed and is nowhere else.
After the restore that guess took in the last edits of the laptop that was destroyed with the cluster, which the restored one never had.

**Fix.** Those edits are left out of a guess about the restored log.

**Checked.** The same record was judged again, without a new run. It has no violation, and the planted errors are caught. A second reader found the judge as strict:
the guess only builds the replay that readings are compared with, so a wrong one fails a run and excuses nothing.
