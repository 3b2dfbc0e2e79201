# CP2: a hole in the only disk went unnoticed

**Found by** the tester of compaction and disks.

**How it showed.** Without an older write-ahead log, `stet serve` started and lacked a version, an image and a revocation.

**Cause.** A start checked only the last write's number.

**Fix.** Each write sets a key of its own and deletes that of the one before, so a hole leaves one too many. That is checked before any file is opened for writing.

**Cost.** Two keys of 11 bytes more in each batch; no more syncs.

**Test.** `TestAnyMissingWriteAheadLogIsNoticed`.
