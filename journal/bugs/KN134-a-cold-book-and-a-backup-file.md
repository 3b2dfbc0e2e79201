# KN134: a backup file is inexact for a cold book (open)

**Found by** the developer of [thin laptops](../thin-laptops-on-a-cluster.md). A file's pin is released once it is cold, so states are merged by paragraphs after its restore.

**Tried.** Keeping that pin hot. On real processes the state was still not adopted: "the offered state needs a later archive than the one that was restored".
Older pins are cold, so the laptop's trail would have to reach back to the file as well. Every laptop would then hold a day's log, or all of it if backups stop, which is what cold pins are there to avoid.

**Test.** `TestTheNewestBackupOfAColdBookIsRestoredExactly` is expected to fail.
