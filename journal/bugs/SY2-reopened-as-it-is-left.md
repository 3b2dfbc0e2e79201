# SY2: a manuscript that was opened just as it was left was damaged

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** Its later edits were acknowledged, and at the next start it gave `ErrDamaged`.

**Cause.** `replica.Laptop.Close` queued the old manuscript's last write by name, and the new one got it as its first.

**Fix.** `Close` queues nothing. `AddImage` also waits for a pending removal of that name, which would have deleted the new
manuscript's image.

**Test.** `TestAManuscriptThatIsOpenedAgainAsItIsLeftKeepsItsEdits` in `client`.
