# AF5 (partly open): after a burst of large deletions, deleted text stayed past `--erase-within`

**How it showed.** In `audit-browser`, seed 23102, 11,898 deleted letters were on the disks after 60 s, with `--erase-within 20s`. That breaks D81.
One cut had taken 37 s, and no other followed it.

**Cause.** Since [LD4](LD4-not-every-deletion-gets-a-version.md), a cut makes a version for every large deletion. A manuscript then rested for four times the
cut's work, whatever it had to erase. So the next cut had more versions to make, and took longer still.

**Fix.** The part of the rest that is owed to making versions ends when text must be erased.

**Still open.** With that fix, seed 23102 failed in the same way: one cut took 96 s, and the next had not ended after 60 s. It passes if a cut makes only 16 versions.
The cut itself can be late, since each version replays the log from its start and compares the whole text. With the default
limit that takes a burst of very many deletions in a large book. One replay for all of a cut's versions is left to try. LD4's fix stays, as losing drafts is worse.

**Tests.** `TestTheRestAfterMakingManyVersionsEndsWhenTextMustBeErased` in internal/server. `TestABurstOfLargeDeletionsIsErasedInTime`, in internal/api,
is marked as expected to fail.

**Cost.** A manuscript that keeps causing many versions can take a larger share of a core.
