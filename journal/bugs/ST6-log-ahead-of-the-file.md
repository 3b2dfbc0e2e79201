# ST6: after two lost disks an owner confirmed edits, and then discarded them

**Found by** the outside reviewer of 1.0's store.

**How it showed.** The laptops were refused as "from after the restore", and fell back.

**Cause.** A takeover served from the partition's log without looking at the file.

**Fix.** In a recovery after a loss, a takeover checks each manuscript against its file's head, unless it has logged that recovery
already (`dropDiverged`).

**Test.** `TestARecoveryWithTheLogAheadOfTheFile`.

**Cost and limits.** Such a takeover needs those files' groups to be up.
