# TZ1: the tombstones of closed text wait for the next cut that counts

**Found by** `stetlab audit --operate --seed 317`. After `stet retire --everywhere backup`, two manuscripts kept 14,995 and 20,212 tombstones, and were not cut in 90 s.

**The backup's mark was a wrong guess.** The record shows that both manuscripts had retired their last row for a mark 124 s before the command, just after a restore. So it rightly did not list them.

**Cause.** The last edits came 74 s before the command, and two early cuts followed. At 60 s before it came a cut that counts towards closing hidden text. All laptops confirmed it, but the snapshots *grew*,
one from 61,013 bytes to 61,883. Such a cut turns the oldest hidden text into tombstones, which it keeps for the pin that laptops hold until they confirm.

`Ledger.applyCut` noted that in `Edited` only if the cut closed the *last* hidden text. Here newer text was still open: 12,420 characters in one of the two. So `KeepsReleasedPin` saw nothing to gain,
and the next cut was due a `GraceStep` later, which is 200 s. The audit gave up after 155 of them. The delay is bounded, since the last closing is noted.

**Fix.** Every cut that counts sets `Edited`, so the usual rule for a released pin follows it. No released format has Hides, so no stored log folds differently.
Alone that would cost a quiet book three more cuts, each to free tombstones 80 s sooner. So a quiet cut is left out if one that counts is due within another `--settle`.

| cuts of a quiet book with a laptop online, from its last Hide | `--settle` 2 minutes (the default) | 5 s |
| --- | --- | --- |
| before (by counting) | 6 | 6 |
| `Edited` alone (by counting) | 8 | 8 |
| both rules (tested) | 5 | 8 |

Neither rule is consulted while a book is busy.

**Tests.** `TestTheLedgerShowsThatACutWouldDropClosedText` and `TestAQuietManuscriptIsCutUntilItsHiddenTextIsClosed`. The audit's check is unchanged.
