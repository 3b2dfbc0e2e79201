# SY3: a state that was not adopted undid deletions, and doubled paragraphs

**Found by** 1.0's developers, whose notes admitted it. The outside reviewer of 1.0's sync and recovery showed it with a test.

**How it showed.** A laptop returned after the recovery, or after a second restore. Saved deletions were lost, and each changed
paragraph was there twice.

**Cause.** Without a base no method is exact. If the laptop has "A B" and the service "A", B was either written in the lost log or
has been deleted since the restore.

**Fix.** The service keeps bases: the backup's text, and each state that it adopts or merges (`versions/bases.go`). A late laptop
offers its state, and the owner merges it against the furthest base that it includes (`owner/merge.go`). The owner does this, and
not the laptop, so merges are in one order and need no new message. Bases are versions in a second log, and so are backed up,
expire and are erased with the others.

With no base, as after it has expired, all is kept as before, and the notice says that deleted text may be back. A base is stored
just after its merge is saved. If the owner dies in between, a merge may be repeated, which can add marked paragraphs.

**Tests.** `TestALateLaptopBringsBackSavedEditsAndUndoesNone`, `TestBasesOutlastCutsAndRestores`,
`TestBasesAreErasedAsVersionsAre`.

**Cost.** A stored text for each manuscript that is touched after a restore, and an upload for each late laptop. A changed
paragraph is replaced whole, so an edit that is on its way there lands beside it.

**Attacked.** With adoptions after merges, resent edits, forged late offers and erasures. That found BR1, BR2, BR3 and BR4. Random merges, judged by the exact one, lose no word and list what they skip.
