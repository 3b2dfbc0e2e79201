# QP7: a leave stayed refused after a backup

**Found by** the fixer of the cluster, with the run `restore-leavers` of `make audit-calls`.

**How it showed.** `Leave` answered `not archived` for 30 s, across three backups. The documents say that it waits until the next one.

**Cause.** There were two, both from [X7](X7-a-leavers-edits-with-no-archive.md)'s fix. A laptop asks again only after 30 s, and meanwhile each `Leave` returned the old refusal.
And only a manuscript's owner knew whether a mark came before the last edit. It is dropped from memory within those 30 s, and the next one was in doubt again.
A cut settles that, but none comes in a recovery, so a leaver could wait for any number of backups.

**Fix.** A `Leave` that is repeated asks at once. The partition keeps that order for the manuscripts that it drops, so it is in doubt only for the marks that it took over.

**Not chosen.** A row for each mark, logged before the first edit after it, would outlast a takeover too. It would add entries to a keystroke's path.

**Cost.** A name and a few marks in memory for each book that was edited since the last backup, with no archive. After a takeover a leaver may still wait for one backup too many.

**Tests.** `TestALeaveThatIsRepeatedAfterABackupSucceeds`, `TestALeaverIsLetGoThoughItsBookHasLeftMemory`.
