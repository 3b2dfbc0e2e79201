# HD2: a lost log that has forgotten a backup's last editors has no base

**Found by** somebody whose role is not recorded. It is what the fix for HD1 left.

**How it shows.** This is what [HD1](HD1-an-old-book-had-no-base.md) leaves. The lost log has forgotten the term at which a backup or an old disk ends. It has also
forgotten one of the last who edited before that: that laptop has gone, and so have 128 that joined after it. A state that is not adopted is then merged without a base.
A changed paragraph is there twice, deletions are not made, and the user is told.

So it is if no laptop had yet confirmed the newest cut of that backup or disk, or written under it, as when a book is cut while all are away.
A rule that went by the cuts' dates there lost saved words ([CF1](CF1-a-guess-from-rows-lost-saved-words.md)). The previous backup's cut could serve in place of the newest,
since a ledger keeps those who have gone since. But it does not keep over 1,000 of one subject, and an adoption can move that pin back, so it is no proof.

**Why it is open.** The laptop's ledger is the same if that editor wrote on old disks, after the two logs had parted. The base would then delete those saved words.
`TestAnAdoptionKeepsWhatWasSavedOnOldDisks` has that case, "of a crowd". The terms that [HA7](HA7-a-forgotten-laptop-cannot-tell-a-loss.md) keeps do not help, since
those of the lost log are lost with it.

**Tests.** `TestALateLaptopFindsTheBaseOfABackupThatACrowdHasFollowed` and `TestALateLaptopFindsTheBaseOfAnOldBookThatWasCutWhileAllWereAway`, in client, which are expected to fail.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
