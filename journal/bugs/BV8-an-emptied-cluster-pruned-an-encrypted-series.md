# BV8: an emptied cluster still pruned an encrypted series of release 1.0

**Found by** somebody attacking the fix for FI10.

**How it showed.** As FI10, if the disks were lost between the upgrade and the first new backup.

**Cause.** Those files do not say whose they are, so any cluster could continue the series.

**Fix.** Only a cluster that has confirmed some backup may. One that was restored from a pinned backup counts.

**Test.** `TestAnEmptiedClusterDoesNotContinueAnEncryptedSeriesOfRelease1`, in cmd/stet.

**Cost.** A series that was made with `--no-pins` or `--stores` needs that flag for its first new backup too, or a new place.
The cluster has no record of such backups, so the last of 1.0 is then set aside (RS1).
