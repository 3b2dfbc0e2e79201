# HU4: after a loss, the next backup deleted the last whole one

**Found by** a fresh reader who was attacking the fix for RS1.

**How it showed.** A loss of disks took some partitions' files and versions, and spared the settings. The next backup replaced the one from
before, which had the only copy of those versions. So did one that ran on old disks before any laptop had shown them to be old, as an overdue
schedule does at once.

**Cause.** [RS1](RS1-restored-cluster-prunes-newer-backup.md)'s fix took a cluster to have all of a backup if it remembered confirming it, or had begun no
recovery since. A loss can spare that memory, and a recovery begins only later.

**First fix.** The earlier backup was set aside after any loss, and also if it took pins and the cluster's last confirmed backup was older.
That left backups without pins, a second destination, and old disks that spare the group with the settings.

**Fix.** A backup replaces only what it provably holds. When it has read everything, it writes its id to a *witness*, a log in each Raft group
(`internal/catalog/witness.go`). A group keeps its writes in one order, so one that still has the id has all that the backup read from it. The next backup
lists the ids that all witnesses have, and the command sets the earlier one aside unless it is listed. A restore witnesses its backup. A backup fails if a
witness goes back while it runs. `FILE.unreadable` is guarded in the same way. No clock takes part. The rule for a noticed loss stays, since damage can spare the witnesses.

**Tests.** `TestAnOldDiskThatNobodyHasNoticedReplacesNoBackup` (a real node, on a copy of its disk), `TestOneOldGroupReplacesNoBackup`,
`TestAClusterThatHasLostDataDoesNotDeleteTheBackupThatHasIt`, `TestABackupThatDoesNotReadBackIsNotReplacedAfterALoss` and
`TestBackupsOfASoundClusterReplaceEachOther`, in cmd/stet. The first two replace a case that took only the record of backups back.

**Cost.** A backup that is set aside stays until an operator deletes it. That is also so for the last one of 1.0, for one that 1,000 others have followed elsewhere,
and for one that was made while the store took no writes. Each backup writes up to 27 kB to each group. Between two backups that servers of 1.0 have
made, only the recovery's id can be compared.

**Attacked.** A store that went back while a backup ran was not noticed ([CA2](CA2-a-store-that-went-back-during-a-backup.md)). By reading, replaced members and a restore of the newest
backup set nothing aside, and an upgrade or a failing backup only one.
