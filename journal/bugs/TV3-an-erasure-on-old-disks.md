# TV3: an erasure on old disks that nobody had noticed did not hold

**Found by** a tester of the fixes to versions, on real processes.

**How it showed.** On old disks, a libel was deleted and all versions were erased. Then a laptop showed the loss, and was adopted. The libel stayed in unlisted bases, and so in backups.

**Cause.** An erasure noted only the manuscript's branch ([BR3](BR3-erased-text-in-a-later-base.md)). The lost log was on the same one.

**Fix.** The erasure keeps the manuscript's ledger, and a state is stored as a base only if it has grown from that. The place alone would not do: a long lost log forgets
its terms, and then only the members' rows show that it lacks the deletion.

The listed version from before such an adoption needs no change. It is this log's own text, from after the erasure.

**Test.** `TestAnErasureHoldsThoughTheDisksWereOld`, in internal/backup.

**Cost.** One ledger for each manuscript whose versions have been erased. A laptop that returns too late to be adopted may then merge without a base, as after a restore.

**Attacked.** A tester reran the case on real processes, and the words were on no disk and in no backup. Late laptops merged to the same text with and without an erasure, and 1.0 restored
such a backup. But if old disks had lost the deletion, the adoption that brought it back made a listed version with the words (UC3). This fix did not cause that.
