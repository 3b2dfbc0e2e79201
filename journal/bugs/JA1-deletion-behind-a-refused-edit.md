# JA1: a deletion waited behind its own laptop's refused insertion

**Found by** somebody whose role is not recorded. It is what the fix for SY23 left.

**How it showed.** Ann is over `--limit-stored-mib`, or alone in a full book. She types a letter, and then deletes a paragraph. Both waited. In the
full book that was for good, since nothing brought on the cut that would have made her letter a late edit.

**Cause.** A laptop's stream is logged in order, and its ticks may have no gap.

**Fix.** Edits with a deletion or a mark's removal behind them have the room of late edits, and may overdraw the quota by an eighth. The owner sees
that within one push. For a longer backlog, a laptop that has been refused says so in its next ask, in a way that 1.0's owners take for a long backlog.

**What no fix can change.** The owner cannot tell whether a deletion deletes anything. So without some bound, anybody could end each limit by sending one.
Beyond 96 MiB or that eighth, another laptop must delete. Reordering the laptop's outbox was not built: a push that is still on its way would fork its stream.

**Cost.** A hostile subject can store an eighth more. It can make a book no heavier than it already could by late edits.

**Tests.** `TestADeletionIsSavedThoughAnInsertionBeforeItMustWait` in `client`, `TestADeletionInAFullManuscriptIsSavedThoughItsLaptopHasTypedFirst` in
`internal/replica`, and `TestThePromiseOfADeletionGivesOnlySoMuchRoom` in `internal/owner`.

**Attacked.** By reading. The flag gives a commenter no weight, and a writer none that late edits did not. An owner of 1.0 only queues such an ask as a long backlog. Nothing was found.
