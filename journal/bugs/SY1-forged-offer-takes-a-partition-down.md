# SY1, AC1: a forged offer took a partition down for good

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A writer offered a state with 850,000 cuts. It was adopted, backups failed, and after the next change of owner
nobody could take the partition.

**Cause.** The MAC covered only a position, so the whole ledger was the laptop's word. The adopted ledger could be written but not
read, and one unreadable note failed `recoverLog` for every manuscript.

**Fix.** The MAC now covers a hash of the ledger, and the owner checks it before anything else (`owner/offered.go`). A delivery
ends wherever a laptop may stop, and a laptop no longer takes half of one, so it always has the MAC of its ledger. An adoption is
refused unless its result can be stored and read again. Ledgers under a MAC of 1.0 are bounded by `Ledger.Check`.

Notes that make no sense are copied aside, and that manuscript waits for laptops (see SU1). A damaged file goes into a backup as raw
bytes, and is reported.

**Tests.** `TestAForgedStateLeavesItsPartitionReadable`, `forged_offer_test.go` in `internal/e2e` and in `internal/replica`,
`TestNotesThatMakeNoSenseDoNotStopTheirPartition`, `TestADamagedFileDoesNotStopTheBackupOfTheOthers`,
`TestALedgersHashNeverChanges`.

**Cost.** A hash in each commit; members that have not changed are skipped. `Ledger.Apply` can never change again. A node of 1.0
cannot check the new MACs.

**Attacked.** By the late offer's road, which found BR2. A real laptop of 1.0 is still adopted (`web/test/upgrade.test.ts`).
