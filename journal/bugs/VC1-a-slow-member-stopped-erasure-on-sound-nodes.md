# VC1: one slow member kept erased data on the sound nodes

**Found by** the reviewer of the cluster's fixes. The fix of [LM4](LM4-a-node-was-copied-to-for-ever.md) caused it, and no release has it.

**How it showed.** One node's disk wrote 1.5 MB/s under a load of 2. With `--erase-within 24s`, the other two held erased images for 85 s and rising, and their memory grew.

**Cause.** After a copy, the leader kept its log for as long as the member got any further. One that is slower than the load always gets further, and never arrives.

**Fix.** The member must gain on the leader: its lag must be the least so far at some time in each 10 s. If not, it is merely behind, and the usual bound on age holds.

**Cost.** Such a member takes one copy after another, as it did in 1.4.

**Test.** `TestAMemberThatIsTooSlowDoesNotKeepTrimmedDataOnTheOthers`.
