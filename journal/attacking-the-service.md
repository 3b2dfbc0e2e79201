# Attacking the service of 1.4

**The problem.** Package `manuscript`, audiences, shared answers, the policy for overload, placement, growth and grafts all landed within an hour, each tested by its own author.
So somebody who wrote none of it read the changes, tried each suspicion with the smallest run, and read every test whose assertions they had changed.

## What was found

Each was where a new shortcut met an old rule that its author had not had in mind. All were suspected from reading, and the random runs met none of the first three.

| what went wrong | why | now |
| --- | --- | --- |
| A returning laptop's words came twice, and a MiB of a paste that it had deleted stayed. | The paste could never fit, which calls for the fallback. But the laptop had pushed first, and its answer was from before that. | Fixed; see below. |
| A lone store that was told to grow onto mistyped addresses never started again. | The change cannot be undone, and a sole voter then waits for its other homes. | [Fixed](more-replicas.md): the new nodes must be waiting. |
| One address can take every place at a server's door. | The gate that is fair among addresses comes after the door, which serves the newest first. | [Fixed](dialling-after-a-zone.md#the-door-is-shared-among-addresses-dw1), as DW1. |
| Every `stetlab audit` stopped at its first export. | It sent `force`, and the API had begun to refuse that there. `make test` runs no whole audit. | The audit sends only what each call takes. |

**The paste.** Our first fix was the general one: a laptop that has pushed first drops an answer that calls for the fallback, and asks again behind its pushes. The test still failed.
The start of the paste was now in a paragraph that a co-editor had changed too, where the fallback deletes nothing. So a laptop that can tell beforehand does not push first at all.
Each half fixes one of the test's two cases. If only others' edits have used the room, and they have changed that very paragraph, the fallback's own rule applies.
From reading, and not tried: an unsent key for which the metadata has no room is now pushed before it can be dropped, which costs a refusal and its wait.

**The door.** Asking the gate first, or giving the place back when it refuses, would turn an honest crowd behind one address from waiting into redialing. That is what the door is there to prevent, so it needs measuring.

## What held

| tried | how | result |
| --- | --- | --- |
| Shared answers across keystrokes, a paste, cuts, a deletion with the name used again, and a payer who stalls or leaves | `TestOpenersReadThePresentBookBesideReadersThatHaveStalled`, on a real server | Every opener reads the present text. |
| Audiences across resets, revocations, lapsed permits and lowered access | read | Each of those ends the channel, and one function takes a channel out of both the route and its audience. A laptop that missed an entry would see the gap. |
| A copied disk that pushes first; a batch whose session has ended | read | `handlePush` judges each push when it is logged, so they are as any late message. Edits that came before a revocation may be logged a graft's time after it. |
| A cut and a graft that wait for each other | read | Each condition that holds a graft back makes a cut due. |
| The API's lines and the hook's turns | read | No turn or place is kept on any path, and no answer outlives its time. |
| Real nodes that fail under movers and backends, with cold pins; and with every disk lost and the archive restored | an outside audit, one run of each | No violation. |
| The same before grafts, with leavers and one name deleted and made at once | one run | Only three leavings refused as `not archived`, which [the guarantees](../docs/guarantees.md#with-no-archive) allow and that audit does not know. |
| Sign-in, the hook, roles and limits | `stetlab audit --publisher`, seed 7104 | All 1,246 probes pass. |
| Cold laptops that return together | the simulator, 300 seeds from 710000 | One failed, by the harness's fault; see below. |
| The real store under laptops | the simulator, 250 seeds from 720000 | All pass. |
| `stetlab audit`, seed 7107 | on four cores, which a second audit shared for a while | **It failed:** four waits for more entries ran out during that while, though some were saved in every 10 s. It broke no other rule. Nodes handed over 10 partitions or more for being slow. |

A store node that is stuck, but whose timers run, says that it is busy for 1.7 s, and is found that much later. One that is killed, paused or cut off is not.

**Not finished:** `stetlab audit --cold --web web`. Three runs and a short look were starved or stopped before their verdicts. In the last, the probe "and the pin; a reader holds none" saw
a pin called `backup/leavers`, which its pattern does not allow. That pin is older than these changes; whether it belongs there was not looked into.

**Not tried:** crowds across a thaw or an import, beyond what the audits do; the door on a real server under a real flood; any timing, since the machine's load was over 100.

## The second reading

"Mutated" means that the rule was broken on purpose, and the test then failed.

| change | verdict |
| --- | --- |
| `TestUnacknowledgedAnswersAreBoundedAndExpire` writes between its readers | As strict; mutated. Otherwise they would share one body, which `TestACrowdsAnswersAreHeldOnce` bounds. |
| `TestAForgottenPositionProvesNoLoss` runs the whole job | Stricter, as any error fails it; mutated. |
| `HasShortcut` went by the host's timer | **Looser:** it held even if the owner kept no shortcut. Now a new laptop must be sent one; mutated. |
| `TestAFullCommitTakesEveryOrderedCutBeforeAPoint` moved to the table | **Looser:** nothing reached the partition's line that sets the flag. `TestAFullCommitWithAPointTakesEveryOrderedCheckpoint` does; mutated. |
| `TestAServerThatJoinsIsSentLaptops` counts invitations, not closed sockets | Half of what it was. `TestAnInvitationIsTriedOnceAndAServerThatCannotServeUntilItCan` has the laptop's half. No test has both. |
| The gate's tests shut the side door, and have no door | **Looser** than the product, which is how the flood above got past them. |
| Tests of patience wait for the search to begin, not for a hang-up | As strict: the same times, to the moment from which the next dial is paced as before. |
| `TestARelayDoesNotTakeItsOwnPauseForBeingCutOff`, `TestComplaintsDuringATakeoverDoNotCount` | As strict, through the new clock and callback. |
| A follower holds no cold pin while laptops return; a silent one holds nobody up | Stricter: it could hold half of them, and cost a wait. |
| The audit and the random histories need grafts, not fetched pins | As strict for the new design. The audit decodes a graft only to compare it, and judges what laptops read by the original edits. |
| The heavy thaw's test has a co-editor present | Stricter, as she must go on saving. |
| A simulated cluster is not settled while voters change | Stricter. |
| A Monday's fault in the simulator no longer strikes once the faults have stopped | The harness was wrong: seed 710092 took a laptop offline for good. Faults before that moment are as they were. |
| All others in `owner`, `partition`, `manuscript`, `replica`, `relay`, `store`, `sim` and `e2e` | New names only, or `t.Parallel`. `TestShardsAgreeOnWhenToStart` has moved, and checks more. |
