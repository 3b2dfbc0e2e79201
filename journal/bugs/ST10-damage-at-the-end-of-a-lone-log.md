# ST10: `stet serve` dropped confirmed edits after damage in its last 32 kB

**Found by** the outside reviewer of 1.0's store.

**How it showed.** It started without a word, and the laptop fell back.

**Cause.** The count of writes was never synced, so the damage looked like a torn write.

**Fix.** A lone node syncs the count before it confirms. If the count goes back all the same, a laptop begins a recovery (ST1).

**Test.** `TestDamageAtTheEndOfALoneLogIsNoticed`, `TestALoneNodeNoticesDamageAfterAPowerCut`.

**Cost and limits.** A second sync for each write, with one replica.
