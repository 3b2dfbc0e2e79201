# ST7: a second empty disk went unnoticed while the first was copying

**Found by** the outside reviewer of 1.0's store.

**How it showed.** The store answered without confirmed records, and began no recovery.

**Cause.** A replica stopped counting as empty when its guard ended, and a floor that no log reached was taken as never committed.

**Fix.** A replica keeps on its disk that it is still refilling, and the furthest entry that it knows to be committed (`debt`). A loss
is reported if most voters are empty in that sense, or no log reaches such an entry.

The simulator now fails on a needless report. That showed old reports from a cluster's first moments counting as empty disks, so the
reports are all made again before a loss is believed. Dropping those that had arrived long ago was not enough, since they can be late.

**Test.** `TestASecondEmptyDiskDuringACopyIsNoticed`, `TestLossSeeds`.

**A later mend.** On a busy machine a node once was ready, and answered, just before its report had begun the recovery. Until that is
done, it is now not ready and serves only the settings.
