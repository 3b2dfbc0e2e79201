# RC1: a restore brought back the pins of laptops that had left

**Found by** the outside reviewer who checked 1.0's own notes, as a lead without a test.

**How it showed.** A laptop left after the backup, and no laptop that returned had read its Leave. After the restore it held a
pin again, and was listed as not yet back. The pin kept tombstones until an operator retired it.

**Cause.** The Leave was only in the lost log, and the laptop had deleted all that it had of the manuscript. The service alone cannot mend
that: it holds the same bytes if Ben has left as if he has typed a word and stays offline for a year.

**Fix.** The laptop keeps a note of what it has left, and sends it during each recovery and once more after it, since an adopted state may bring
the pin back too (`protocol/farewell.go`). The server encrypts the note at the first chance, so no name stays on the laptop. The note's key is the authority,
as a leaver has often lost access.

**Tests.** `TestARestoreBringsBackNoPinOfALaptopThatHasLeft` and `TestALaptopKeepsNoNameOfWhatItHasLeft` in `client`, one in `web/test/storage.test.ts`, and the
story `recovery-and-laptops-that-have-left`. The random restores and the simulator no longer retire any pin that a restore has brought back.

**Cost.** See the changelog. A laptop that is of 1.0, or never connects again, cannot say that it has left.
A store that goes back in time unnoticed has no new epoch: see [SV4](SV4-old-disks-kept-a-leavers-pin.md).

**Attacked.** Copies of the leaver's disk lost their pins in two ways: [BB1](BB1-a-repeated-leave-retired-a-copy.md). By reading, a laptop that opens the manuscript again has a
new key, and a stranger needs the key as he would for a hello. The keys that he can guess are those of merges, which hold no pin.
