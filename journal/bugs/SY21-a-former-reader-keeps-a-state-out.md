# SY21: a reader who had become a writer kept the furthest state out

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** Her state was adopted, somebody typed, and the furthest state was then refused.

**Cause.** She had no pin on her newest cut, so further states had dropped it.

**Fix.** OfferFirst names the service's newest cut. A laptop with no pin on its own offers only if the two are the same. Otherwise
it waits for a state that includes its own; after the recovery, its state is merged.

**Tests.** `TestAFormerReaderDoesNotKeepTheFurthestStateOut`.

**Cost.** Such a laptop cannot sync that manuscript meanwhile.
