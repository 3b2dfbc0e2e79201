# KN137: backups that old disks had forgotten lost their pins

**Found by** the developer of [marks](../marks.md).

**Cause.** The record of backups goes back with the disks, and a row whose mark it lacks was taken for released.

**Fix.** The record names the last loss that its newest backup followed. After another, owners get one more mark. It keeps every backup's row, and pins the newest cut of each recovered book. The next backup releases it.

**Cost.** Those pins, until then, and a read of the recovery's setting in each partition's round.

**Tests.** `TestABackupThatOldDisksHaveForgottenIsStillRestoredExactly`. Disks that know of no backup get no such mark, since nothing might ever release it:
`TestAFirstBackupThatOldDisksHaveForgottenIsRestoredExactly` is expected to fail.
