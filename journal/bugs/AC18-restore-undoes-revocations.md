# AC18: a restore undid revocations, and nothing said which

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** A stolen token worked again after a restore, and the only record of its revocation was in the lost store.

**Cause.** Revocations were not logged, and could be made only through a running server.

**Fix.** Every server logs each revocation in full. `stet restore --revocations LOG` adds those that the backup lacks before any
server can start; it can also be run again after a restore. Without the flag the restore warns. Having surviving servers write
their lists back by themselves was rejected: they would write into stores that are about to be restored.

**Test.** `TestARestoreDoesNotUndoARevocationWithoutATrace`, `TestARestoreRepeatsTheRevocationsInALogBeforeAnyServerStarts`,
`TestRevocationsAreFoundInALog`.

**Attacked.** Old disks under a running server found [HU3](HU3-lost-revocations-were-not-given-back.md).
