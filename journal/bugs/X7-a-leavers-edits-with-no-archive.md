# X7 (open with no archive): a restore loses a leaver's edits

**Found by** the closing audit of an earlier release.

**How it shows.** A laptop saves edits and leaves. The backup from before is restored, and no other laptop had read them.

**Cause.** Leaving removes the laptop's copy. With an archive it waits until that has the edits, and a new cluster now needs one unless the operator declines.

**No fix is possible without one.** Once the laptop has left, and the disks are lost, no copy exists. So leaving would have to wait for a backup, or keep the text until one.
The service knows of no place to make one, nor whether another will ever be made. A writer who signs out of a shared machine would leave her book on it for a day, or for good,
and `Leave` would not return. That follows from the steps, so it was not built.

**Test.** `TestALeaversEditsOutlastTheRestoreOfABackup` is expected to fail.
