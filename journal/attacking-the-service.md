# Attacking the service of 1.4

**The problem.** Package `manuscript`, audiences, shared answers, the policy for overload, placement, growth and grafts all landed within an hour, each tested by its own author.
So somebody who wrote none of it read the changes, tried each suspicion with the smallest run, and read every test whose assertions they had changed.

## What was found

Each was where a new shortcut met an old rule that its author had not had in mind. All were suspected from reading, and the random runs met none of the first three.

FOUND

## What held

| tried | how | result |
| --- | --- | --- |
| Shared answers across keystrokes, a paste, cuts, a deletion with the name used again, and a payer who stalls or leaves | `TestOpenersReadThePresentBookBesideReadersThatHaveStalled`, on a real server | Every opener reads the present text. |
| Audiences across resets, revocations, lapsed permits and lowered access | read | Each of those ends the channel, and one function takes a channel out of both the route and its audience. A laptop that missed an entry would see the gap. |
| A copied disk that pushes first; a batch whose session has ended | read | `handlePush` judges each push when it is logged, so they are as any late message. Edits that came before a revocation may be logged a graft's time after it. |
| A cut and a graft that wait for each other | read | Each condition that holds a graft back makes a cut due. |
| The API's lines and the hook's turns | read | No turn or place is kept on any path, and no answer outlives its time. |
RUNS

A store node that is stuck, but whose timers run, says that it is busy for 1.7 s, and is found that much later. One that is killed, paused or cut off is not.

**Not tried:** crowds across a thaw or an import, beyond what the audits do; the door on a real server under a real flood; any timing, since the machine's load was over 100.

## The second reading

"Mutated" means that the rule was broken on purpose, and the test then failed.

| change | verdict |
| --- | --- |
| `TestUnacknowledgedAnswersAreBoundedAndExpire` writes between its readers | As strict; mutated. Otherwise they would share one body, which `TestACrowdsAnswersAreHeldOnce` bounds. |
| `TestAForgottenPositionProvesNoLoss` runs the whole job | Stricter, as any error fails it; mutated. |
| `HasShortcut` went by the host's timer | **Looser:** it held even if the owner kept no shortcut. Now a new laptop must be sent one; mutated. |
| `TestAFullCommitTakesEveryOrderedCutBeforeAMark` moved to the table | **Looser:** nothing reached the partition's line that sets the flag. `TestAFullCommitWithAMarkTakesEveryOrderedCheckpoint` does; mutated. |
| `TestAServerThatJoinsIsSentLaptops` counts invitations, not closed sockets | Half of what it was. MOVING |
| The gate's tests shut the side door, and have no door | **Looser** than the product, which is how the flood above got past them. |
| Tests of patience wait for the search to begin, not for a hang-up | As strict: the same times, to the moment from which the next dial is paced as before. |
| `TestARelayDoesNotTakeItsOwnPauseForBeingCutOff`, `TestComplaintsDuringATakeoverDoNotCount` | As strict, through the new clock and callback. |
| A follower holds no cold pin while laptops return; a silent one holds nobody up | Stricter: it could hold half of them, and cost a wait. |
| The audit and the random histories need grafts, not fetched pins | As strict for the new design. The audit decodes a graft only to compare it, and judges what laptops read by the original edits. |
| The heavy thaw's test has a co-editor present | Stricter, as she must go on saving. |
| A simulated cluster is not settled while voters change | Stricter. |
| A Monday's fault in the simulator no longer strikes once the faults have stopped | The harness was wrong: seed 710092 took a laptop offline for good. Faults before that moment are as they were. |
| All others in `owner`, `partition`, `manuscript`, `replica`, `relay`, `store`, `sim` and `e2e` | New names only, or `t.Parallel`. `TestShardsAgreeOnWhenToStart` has moved, and checks more. |
