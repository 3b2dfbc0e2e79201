# VA1: a second copy that was put on another disk, and given as the archive, stopped the store

**Found by** the reviewer of [the second copy](../second-copy.md), within the hour.

**How it showed.** An operator copied `DATA/archive` to another disk, and named it with `--archive`. The store exited with "not written by this store". And `--take-over` did nothing if the source was such a copy.

**Cause.** The store forgot the copy's generation unless the archive was the very same directory. And a restore from a copy returned before it looked at its flags.

**Fix.** The store forgets the generation only if its new archive does not have it. That is a fact about the place, so a crash in between changes nothing. A restore follows its flags, whatever its source.

**Cost.** One listing, at the first start with an archive.

**Test.** `TestAnOperatorCanMakeTheSecondCopyTheArchive`.
