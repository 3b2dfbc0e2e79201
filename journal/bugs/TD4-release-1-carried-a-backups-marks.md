# TD4: release 1.0 carried a backup's marks, and restored them one by one

**Found by** a developer, from the lead of a tester of the fix for [CA2](CA2-a-store-that-went-back-during-a-backup.md), on real processes.

**How it showed.** A cluster made backups under 1.1, and went back to 1.0. The backups of 1.0 then had every log of marks, with up to 1,100 records each. Its restore
writes one record at a time and has a minute for a log. The tester measured 12 s. By that sum, it cannot finish where a write takes over 55 ms; nobody has run that.

**Cause.** The marks are settings, and 1.0 backs up all but a few of those.

**Fix.** Their names start with `outbox `, which 1.0 leaves out of backups. It reads an outbox only by its exact name.

**Test.** `TestBackupsLeaveNoLongSettingForRelease1ToCarry`, in cmd/stet.

**Cost.** None.

**Attacked.** A cluster that 1.0 had founded made 278 backups and went back to 1.0. The backup that 1.0 then made had no marks, and its restore took under a second and gave the same text.
