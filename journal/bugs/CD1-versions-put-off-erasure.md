# CD1: a flood of large deletions kept other deleted text stored past `--erase-within`

**Found by** somebody attacking the fix for CC1.

**How it showed.** With `--erase-within 20s`, a writer made 1,000 large deletions in a book of 590,000 characters. Five letters that were deleted as the cut
began were cut out 96 s later, which breaks D81. By the times in [CC2](CC1-CC2-versions-of-a-heavy-book.md), a hostile writer could do that to the default of 20 minutes too.

**Cause.** Since [LD4](LD4-not-every-deletion-gets-a-version.md)'s fix a cut may spend minutes on versions, whatever the setting. The manuscript then rested for four times as long.

**Fix.** A cut spends at most an eighth of `--erase-within` on versions, before its last 16. With the default that is what it spent before. And the part of the rest that is for
versions ends when deleted text must be cut. The same letters then went in 10 s.

Other manuscripts keep their turns. The manuscript still goes to the slow lane, rests in full for its other work and after a failure, and otherwise cuts
no more often than in half of the setting.

**Tests.** `TestACutSpendsNoMoreOnVersionsThanErasingInTimeAllows` in `internal/api`, and `TestTheRestAfterManyVersionsEndsWhenTextMustBeErased` in `internal/server`.

**Cost.** With a shorter setting than the default, LD4's limit comes sooner: that flood got 144 versions, where it got 1,000, and 16 before LD4's fix.
A flooded manuscript can keep a core busy for about a third of the time, where it could for a fifth.

**Attacked.** By reading: failed and overdue cuts, and deletions during the rest. Nothing broke. A cut's last 16 versions and its other work are still not bounded by the setting.
