# RV1 and RV2: two slips in the fixes of backups and the archive

**Found by** a reader of those fixes. Neither was released.

**RV1.** A backup that had been read back whole was deleted if the listing after it failed. It now stays, unconfirmed, and the command fails. One that cannot be read back still goes,
since a restore would take it for the newest. `TestASoundBackupOutlastsAFailedListing`.

At first it also stayed if the listing succeeded and lacked it. The tester who attacked that gave `--every` a prefix with a doubled slash, and got one more backup each minute, which nothing
could prune (RA3). Such a one is removed again. `TestABackupThatIsNotListedDoesNotCount`.

**RV2.** A restored store was let into any place that had only drafts, even those of another cluster's move, which would then have lost its archive at the changeover.
The first half of a generation's id is now handed down through moves and restores, and drafts of another lineage keep a store out. An object that names the lineage would have
needed its own tidying. Two generations of one lineage and number now differ by 32 random bits, and not 64. `TestOnlyTheMovingClustersHeirTakesOverItsDrafts`.

**A lead that was no bug.** Only the first partition writes `G.whole`. But `checkWhole` lists every partition's manifests, a restore chooses by those and not by that name,
and an older generation is deleted only once the name is there.
