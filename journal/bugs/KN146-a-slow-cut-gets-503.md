# KN146, QT1, KN125: a slow cut's call got 503

**Found by** [the audit of cold pins](../audit-of-cold-pins.md), on a starved machine, after 60 of 61 MiB were deleted. Cuts of a heavily marked paragraph, and of 50 versions, did the same.

**Cause.** The API gave the call 30 s, as it does any step. The cut itself went on.

**Fix.** The server asks the owner every 3 s whether it is at work on a cut, and gives up only after 30 s without a yes. A book whose last try has failed says no, so its 503 does not become a hang.

**Cost.** One more kind of call between nodes. No cut is quicker, and the audit's probe was not run again.

**Test.** `TestACallWaitsForACutThatTakesOverHalfAMinute`, which is slow.
