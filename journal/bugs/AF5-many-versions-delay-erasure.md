# AF5: after a burst of large deletions, deleted text stayed past `--erase-within`

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** In `audit-browser`, seed 23102, 11,898 deleted letters were on the disks after 60 s, with `--erase-within 20s`. That breaks D81.
One cut had taken 37 s, and no other followed it.

**Cause.** With a fix for [LD4](LD4-not-every-deletion-gets-a-version.md), a cut made a version for every large deletion. A manuscript then rested for four times the
cut's work, whatever it had to erase. So the next cut had more versions to make, and took longer still.

**A failed attempt** ended that rest when text had to be erased. The seed failed in the same way: one cut took 96 s, since each version replays the log.

**Fix.** That attempt and LD4's fix were undone.

**Test.** `make audit-browser SEED=23102`.

**Cost.** LD4 was open again, until each version had become cheap.
