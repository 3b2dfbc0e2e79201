# ST13: a majority that restarted waited for a node that it did not need

**Found by** the outside reviewer of 1.0's store.

**How it showed.** Four sound nodes of five, or three voters without a dead learner, saved nothing.

**Cause.** The guard needed a report from every member.

**Fix.** It waits for learners only while some log holds an unapplied change of members. With four or five voters it does without one,
once the others have synced a term that fences that one off. `guard.go` has the argument.

**Test.** `TestAMajorityThatRestartsGoesOn`; `TestTheGuardFencesTheVoterThatItDoesWithout` loses a record when the fence is taken away,
and `TestPlantedStoreBugsAreCaught` when any majority is enough.

**Cost and limits.** It still waits for all if a change of members was under way.

**Attacked.** The argument was read against pre-votes and jumps of terms, and no gap was found.
