# RA2: a co-editor vouches for a copy that it has not written

**Found by** the tester of the latest fixes.

**How it showed.** With no archive, Ann left since Ben followed. His program was killed 2 s later, a backup was restored, and her word was on no laptop. 1.2 lost it too.

**Cause.** A laptop sends an empty Prepare back at once, but writes co-editors' entries only after 5 to 10 s.

**Fix.** An empty Prepare makes the laptop write and sync at once, and is sent back when that write is durable. A new session forgets those that the last one owed.

**Cost.** Such a leaving waits for one sync on a co-editor's disk. A follower of an earlier release still answers at once.

**Test.** `TestAFollowerWritesWhatItVouchesFor`. The tester's case, on real processes, now gets the word back.
