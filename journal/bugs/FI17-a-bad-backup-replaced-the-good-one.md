# FI17: a backup that did not read back replaced the good one

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** `stet backup latest.stet` failed with "cannot be replayed", having overwritten the file. A restore from a
directory took such a backup in silence.

**Cause.** The file was renamed before the findings were looked at, and a restore replayed nothing.

**Fix.** Such a backup goes to FILE.unreadable if FILE exists. A restore from a file replays each manuscript first, and names
those that fail. It then goes on, since one manuscript must not keep the others from coming back.

**Test.** `TestABackupThatDoesNotReadBackDoesNotReplaceTheGoodOne`, in cmd/stet.

**Cost.** A restore takes longer by one `--check`.
