# OT3: a copy of a disk wrote the real archive

**Found by** the tester of the operator's tools.

**How it showed.** After a rehearsal on a snapshot, the real service could not restart, and a restore gave the rehearsal's text.

**Cause.** The copy had all that the idle archive had, so it passed for the original.

**Fix.** A store that starts knocks, waits 4 s, and is compared again. A running cluster answers with a manifest, which the copy lacks. A shipper that finds a manifest beyond its own fails and says so. The advice now begins with keeping the disks.

**Cost.** A start of `stet serve`, or of most nodes at once, takes 4 s more with an archive, and must be able to write there.

**Test.** `TestACopyOfARunningServicesDiskIsKeptOutOfItsArchive`, `TestAnIdleClusterAnswersEachChallenge`, `TestAnotherWriterIsReported`.

**A second fix.** Only a pass could answer, so a cluster was silent during its first upload, or while its passes failed. It now answers beside them:
it appends a record to its store, and puts that record's position in the archive. That costs one request a second while it is behind. `TestAClusterAnswersDuringItsFirstUpload`.

**No fix is possible for the rest.** If the original is stopped, or cut off from the archive, the copy gets in. Take a service that has crashed and restarts, and a copy of its
whole disk that starts while it is silent. Both have the same bytes and flags, and get the same answers from the archive. The first must go on unattended, so the second does.

| option | why not |
| --- | --- |
| Tie the directory to an inode or a machine's id | A snapshot of a machine has both, and a volume that moves to a new pod or host loses them. |
| A generation for each cold start | Every restart would upload everything, and a restore would still take the copy's. |

The original then keeps its disks, and says that another store has written there. `TestACopyOfAStoppedStoreIsKeptOut` is expected to fail.
