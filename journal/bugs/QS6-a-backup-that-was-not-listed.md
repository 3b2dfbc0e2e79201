# QS6: backups under a doubled slash were called good, and never found

**Found by** the tester of the operator's tools.

**Cause.** SeaweedFS tidies an object's path, but not a listing's prefix. A backup was read back only by its name.

**Fix.** It must be listed too. Refusing the slash would shut out backups that are under one already, on other servers.

**Test.** `TestABackupThatIsNotListedDoesNotCount`.
