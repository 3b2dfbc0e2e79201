# ST1, AU6: old disks went unnoticed, though a laptop could prove the loss

**Found by** the outside reviewer of 1.0's store.

**How it showed.** No recovery began. Laptops fell back, which doubled paragraphs and brought deleted ones back.

**Cause.** An owner asked for a laptop's state only in a recovery.

**Fix.** An owner asks any writer for its state whose place is on the present branch and not in the log. If the MAC holds, and the
owner is still the owner, it begins a recovery (`owner/loss.go`, `server/loss.go`). That starts a new branch, so the same state cannot
begin another. An owner whose file and log disagree begins one too. A server that has just started holds its cuts for some seconds.

The simulator found that a leaving laptop of 1.0, which never offers, would be asked for ever. It is now asked twice.

**Test.** `TestOldDisksAreNoticedThroughALaptop`, `TestTwoOldDisksBringNoDeletedTextBack`, `TestALossIsProvedOnlyOnce`.

**Cost and limits.** Until such a laptop returns, the old text is served. The laptop sends its state twice.

**Attacked.** An old attestation could begin a recovery: [BO2](BO2-a-forgotten-position-proved-a-loss.md).
A disk from before a recovery went unnoticed: [BO3](BO3-a-disk-from-before-a-recovery.md). Three of 2,000 simulated rollbacks
had a fallback and no recovery. In two only a reader had read further, and it kept a copy. In one the store had gone back to before the
cluster had a key. The simulator now fails in any other such case. The writers that still fall back after one rollback nearly all met a
cut that was taken before the loss was shown, or returned after the simulated operator had ended the recovery.

After a loss of days, forgotten terms hid where the logs had parted: [HA1](HA1-an-adoption-dropped-what-old-disks-had-saved.md) and
[HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md).
