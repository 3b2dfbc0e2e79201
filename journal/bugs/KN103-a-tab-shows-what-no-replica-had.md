# KN103: a tab showed a text that no replica had

**Found by** the audit, once it demanded again that every reading of a tab matches a replay.

**How it showed.** In `stetlab audit --web web --rate 20 --seed 9023`, on a busy machine, 61 of 1,107 readings matched none. We compared 21 with the nearest
replay. All were taken just as the tab's last edit was acknowledged. They had the tab's own edits, but lacked some that the laptop's other tab had made before those.

**Cause.** A page gets one update at a time. While the engine awaited the answer to one, it still acknowledged edits. The page then showed an older text with its own
edit in it, though that edit had been made to a newer one. We had guessed that the judge lacked some new kind of edit. It did not, and is unchanged.

**Fix.** Every acknowledgement goes out with the next update, as that of an undo did. A page that has put updates off, as during a composition, does not wait.
The same command then passed, with 1,254 readings, 727 of them at an acknowledgement.

**Cost.** While others' edits are arriving, an acknowledgement can wait for one more round trip to the page, and in a tab without the engine for one more write.
The key shows at once, and is stored and sent as soon as before.

**Test.** `web/test/crossing.test.ts`.

**Suspected again, and not reproduced.** One later run of `audit-recovery` failed on a browser's readings, and its record was not kept. A run with `--rate 20`, on a machine with a load of 250 to 400,
matched all 484 readings of tabs, and found nothing lost, wrong or doubled. It failed all the same. Two waits ran out, and two forged offers were refused as Moved, and not as NotAdopted.
One of the waits was for a second tab's first `saved()`, which took 160 s while the first tab typed. It also ran out in two runs at the usual rate, which were stopped. We suspect the load, but made no run on a quiet machine.
