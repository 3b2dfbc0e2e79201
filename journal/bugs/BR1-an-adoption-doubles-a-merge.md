# BR1: an adoption doubled what a merge had brought in

**Found by** somebody attacking the fixes for SY3 and SY4.

**How it showed.** After the restore of an older backup, Ann's state could not be adopted, and was merged. Ben's earlier state
could, and was. Every paragraph that both had was then there twice, with no mark.

**Cause.** An adoption logs again all that has been saved since the restore. That included the merge, whose edits have new stamps.

**Fix.** If there is a merge to log again, a state is not adopted if it includes a merged base, or is included in one. It is
merged against that base. A state of an unrelated lost log is still adopted.

**Test.** The story `recovery-merges-a-state-and-then-meets-an-earlier-one`.

**Cost.** Each offer reads the stored bases. With `--keep-versions 0` only the last merged state is known, and only to its owner.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. After several disasters, two merges of lost logs that share text could both add a paragraph, with no mark. That was HV2, whose simpler rule replaces this one, and HV7.
A backup that is made during a merge found [HU2](HU2-a-base-ahead-of-its-text.md).
