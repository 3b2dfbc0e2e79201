# FI27: `--encrypt-to ""` made a plain backup

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** With `$KEY` unset, the backup succeeded and anybody could read it.

**Cause.** The empty value was an empty list, which meant no encryption.

**Fix.** The command fails if the flag is given without a key.

**Test.** `TestAnEmptyKeyDoesNotGiveAPlainBackup`.
