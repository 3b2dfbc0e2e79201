# KN8: the newest backup could be one that had lost its pins

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** A backup was stored but not confirmed. The next moved the pins, and failed. After a restore from the first,
laptops fell back.

**Cause.** There was one pending pin, and each new backup replaced it.

**Fix.** Before a backup begins, the pending pins of one that was written whole go to spare members of the ledger, until a later
backup is confirmed. They are ordinary grants, so laptops of 1.0 follow them. There are 16 spares. Besides, `stet backup` first
confirms the newest backup at its destination, so it never depends on that number.

**Test.** `TestTheNewestWholeBackupKeepsItsPins` and `TestThePinsOfUnconfirmedBackupsStayUntilALaterOneIsConfirmed`, in
internal/backup.

**Cost.** After an unconfirmed backup, the next makes one more pass, and manuscripts keep a little more until one is confirmed.
