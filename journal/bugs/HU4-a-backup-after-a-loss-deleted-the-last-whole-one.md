# HU4: after a loss, the next backup deleted the last whole one

**How it showed.** A loss of disks took some partitions' files and versions, and spared the settings. The next backup replaced the one from
before, which had the only copy of those versions. So did one that ran on old disks before any laptop had shown them to be old, as an overdue
schedule does at once.

**Cause.** [RS1](RS1-restored-cluster-prunes-newer-backup.md)'s fix took a cluster to have all of a backup if it remembered confirming it, or had begun no
recovery since. A loss can spare that memory, and a recovery begins only later.

**Fix.** The earlier backup is set aside after any loss, and also if it took pins and the cluster's last confirmed backup is older.

**Test.** `TestAClusterThatHasLostDataDoesNotDeleteTheBackupThatHasIt`, in cmd/stet.

**Cost.** That backup stays until an operator deletes it. An encrypted backup shows two more words: whether there has been a loss, and its time.
A cluster has no record of backups without pins, so those are guarded only once the recovery has begun. So is a second destination, if the
first has been backed up to meanwhile.
