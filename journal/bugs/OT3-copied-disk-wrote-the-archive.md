# OT3: a copy of a disk wrote the real archive

**Found by** the tester of the operator's tools.

**How it showed.** After a rehearsal on a snapshot, the real service could not restart, and a restore gave the rehearsal's text.

**Cause.** The copy had all that the idle archive had, so it passed for the original.

**Fix.** A store that starts knocks, waits 4 s, and is compared again. A running cluster answers with a manifest, which the copy lacks. A shipper that finds a manifest beyond its own fails and says so. The advice now begins with keeping the disks.

**Cost.** A start of `stet serve`, or of most nodes at once, takes 4 s more with an archive, and must be able to write there.

**Test.** `TestACopyOfARunningServicesDiskIsKeptOutOfItsArchive`, `TestAnIdleClusterAnswersEachKnock`, `TestAnotherWriterIsReported`.

**Not solved.** If the original is stopped, cut off from the archive for those seconds, or still in its first upload, the copy gets in.
