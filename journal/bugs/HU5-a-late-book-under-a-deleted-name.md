# HU5: a late laptop was told that its book was deleted, when only an earlier one of that name was

**Found by** a fresh reader who was attacking the fix for SY12.

**How it showed.** A name was deleted, backed up so, and used again. After the restore, a laptop with the new book returned once the recovery had
ended. It was refused with "the manuscript has been deleted", and leaving would have removed the only copy. A book under a new name comes back.

**Cause.** Outside a recovery, any ask about a deleted name was refused, and no merge may undo a deletion.

**Fix.** If the deletion is from before the restore, a writer of the lost log is asked for its state. If that descends from the backup, the owner
makes the manuscript again, and it is merged as any late one is. A deletion since the restore holds.

**Test.** `TestALateLaptopBringsBackABookWhoseNameWasFreeInTheBackup`, in client.

**Cost.** None. The book's comments come back with a laptop that has them; if none has, `stet create NAME/comments` makes them.

**Attacked.** A deletion between two restores holds (`TestALateLaptopUndoesNoDeletionFromBetweenTwoRestores`). By reading, so does one that races
with the offer. Across a deletion, an adoption leaves the earlier book's versions: the restore has undone that deletion, and a discard, which looks
the same in a ledger, must keep them (`TestAnAdoptionErasesNoVersions`).
