# TZ1 (open): the tombstones of closed text wait for the next cut that counts

**Found by** `stetlab audit --operate --seed 317`. After `stet retire --everywhere backup`, two manuscripts kept 14,995 and 20,212 tombstones, and were not cut in 90 s.

**The backup's mark was a wrong guess.** The record shows that both manuscripts had retired their last row for a mark 124 s before the command, just after a restore. So it rightly did not list them.

**Cause.** The last edits came 74 s before the command, and two early cuts followed. At 60 s before it came a cut that counts towards closing hidden text. All laptops confirmed it, but the snapshots *grew*,
one from 61,013 bytes to 61,883. Such a cut turns the oldest hidden text into tombstones, which it keeps for the pin that laptops hold until they confirm.

`Ledger.applyCut` notes that in `Edited` only if the cut closes the *last* hidden text. Here newer text was still open: 12,420 characters in one of the two. So `KeepsReleasedPin` saw nothing to gain,
and the next cut was due a `GraceStep` later, which is 200 s. The audit gave up after 155 of them. The delay is bounded, since the last closing is noted.

**No fix was tried.** It was traced too late to run the simulator on one.

| option | what it needs |
| --- | --- |
| Set `Edited` at every cut that counts | It changes the ledger that a stored log folds to, so old entries must keep the old rule |
| Let `wantsCut` follow each cut that counts with an early one | No format changes, but a quiet manuscript takes up to three more cuts. With the default `--settle`, each frees the tombstones only 80 s sooner |
| Call it a limit | The audit's rule `small` must then wait until no hidden text is open, which takes over ten minutes |

Until then, any audit can break `small`, if a manuscript's last cut happens to be one that counts.

**Test.** `TestTheLedgerShowsThatACutWouldDropClosedText` shows it on a real ledger and text, with no backup, and is expected to fail. The audit's check is unchanged.
