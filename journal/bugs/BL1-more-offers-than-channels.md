# BL1: after a restore, a laptop with over 4,096 manuscripts stopped syncing

**Found by** somebody attacking the fix for KN7.

**How it showed.** Found by reading [KN7](KN7-more-manuscripts-than-channels.md)'s fix. Of 4,116 manuscripts, 52 were never
offered, and the others never caught up.

**Cause.** A manuscript keeps its channel while it waits to offer, or to ask again. The head of the queue had none, only a
settled manuscript would give one up, and none could settle behind it.

**Fix.** If the head cannot get a channel, those that have one go first. A manuscript that the service keeps putting off gives up its own.

**Tests.** `TestALaptopOffersMoreManuscriptsThanItHasChannels` and `TestManuscriptsThatArePutOffDoNotKeepEveryChannel` in `internal/replica`.
