# KN133: a resumed snapshot used positions again

**Found by** the developer who gave histories their ids, by reading.

**How it showed.** A machine went back with its memory, and others wrote past a laptop's position before its clock jumped. That laptop put the new entries on top of its lost ones, and its saved words never came back.

**Cause.** Nothing in such a machine knows, and an answer by log was checked only by its position.

**Fix.** That answer carries 8 bytes of the ledger's hash, which the owner has anyway. A laptop that comes to another reloads. Its own row then shows what is missing, and it falls back.

**Cost.** 8 bytes in an answer, and one hash of the ledger when a laptop reconnects. Nothing for a keystroke.

**Test.** `TestALaptopNoticesThatItsPositionWasUsedAgain`, with an owner that restarts in its old term. No real machine was resumed.

**A second fix.** Text whose author never returned was dropped by those who had only read it. `Ledger.MayContain` now compares every editor's stream, and not just the laptop's own,
unless the ledger has forgotten rows. So a writer brings the text back, and a reader keeps a copy. The same test shows it.

**What is left.** No recovery begins, so there is no base, and deletions are not made. `TestADeletionOutlastsASnapshotThoughItsAuthorIsGone` is expected to fail.
