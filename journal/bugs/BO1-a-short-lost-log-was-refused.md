# BO1: a lost log was refused if it was shorter than what had been written since

**Found by** somebody attacking the fix for AU5.

**How it showed.** Old disks lacked one edit of Bob's. Ann connected first, which alone logs two entries, and was also the first to ask
in the recovery. Bob's state was then refused, and he fell back. It was among the commonest causes in simulated rollbacks.

**Cause.** The first grant of a recovery logs the Restore, which says that the old branch was this log's own up to its end. A ledger
lists an adopted state's terms only beyond that, so it could not have told Bob that it included his state. `checkFork` refused for that reason.

**Fix.** The ledger already has the adopted state's place, as `Recovery.Reached`. `Ledger.find` now looks there too, and the refusal is
gone. No format or hash changes.

**Test.** `TestALostLogIsAdoptedThoughItIsTheShorter`.

**Limits.** A laptop of release 1.0 does not look there, so it still takes the fallback, though its state is adopted. So does one that
stopped in an earlier term of such a short lost log, and returns after the adoption.

**Not chosen.** Logging the Restore only at the first adoption. Laptops of 1.0 that wrote until then would all have fallen back.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. None lost a word that a laptop held, unless the manuscript had been deleted.
