# TD3: a backup made no checks while it pinned and listed

**Found by** a developer, from the lead of a tester of the fix for [CA2](CA2-a-store-that-went-back-during-a-backup.md), who read the code.

**How it showed.** A backup is said to check about every second that the store still has what it has read. It read the settings, settled the last backup's pins and read
the partitions' logs before its first such check. That can take minutes, in which disks could go back and a log be trimmed unseen.

**Cause.** The checks ran only beside the copying of the manuscripts.

**Fix.** They run from the moment that the settings have been read.

**Test.** `TestABackupChecksWhatItHasReadBeforeItCopiesAnyManuscript`, in cmd/stet.

**Cost.** The marks are written during that time too.

**Attacked.** On three real store nodes, with a server built to detect races. Under edits, cuts, deletions and 13 kills and pauses, 278 backups ran, two at a time. Each had the last saved word, none failed
or was set aside, and no race was reported. Disks were not put back during the pinning.
