# BO3: a disk from before a recovery went unnoticed

**Found by** somebody attacking the fix for ST1.

**How it showed.** `stet serve` was put back twice to one snapshot. The first time a laptop proved the loss. The second time no recovery
began, and the laptop fell back.

**Cause.** Only a place on the present branch counted as a claim. The laptop was on the first recovery's branch, which the disk had
never heard of.

**Fix.** Outside a recovery, a writer on an unknown branch is asked for its state too. That proves a loss if its attested ledger has
been on the present branch, since it then is later. States from before a restore or a recovery have not, and prove nothing.

**Test.** `TestADiskFromBeforeARecoveryIsNoticed`.

**Cost.** A laptop that has written to a restored copy of a cluster, and then connects to the original, begins a recovery there.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. None lost a word that a laptop held, unless the manuscript had been deleted.
