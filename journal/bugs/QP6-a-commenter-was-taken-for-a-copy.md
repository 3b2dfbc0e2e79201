# QP6: after a restore, a commenter was told that its disk was a copy

**Found by** the tester of the core, once in four runs.

**How it showed.** The notice of a commenter's fallback said "this laptop's disk is an old or second copy". Nothing was lost.

**Cause.** A commenter that finds the service behind takes a new key, and asks again. If a writer's state is adopted between the two asks, the log no longer looks
behind. Only the changed key was left, and that was reported as a copy's.

**Fix.** If a restore or an adoption has come between, a commenter's new key is put down to that. The fallback itself is the same.

**What failed.** Saying so of every fork after a restore misled a writer whose disk really was an old copy.

**Cost.** None.

**Test.** `TestACommenterWhomAnAdoptionOvertakesIsNotTakenForACopy`.
