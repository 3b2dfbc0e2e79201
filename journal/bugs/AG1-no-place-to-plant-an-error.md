# AG1: the audit's `faults` run found no place to plant some errors

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** `faults` broke no rule, and still failed: from one to twelve errors were "missed, for want of a place to plant it".
At a load of up to 125 on 32 cores, they were all among the six that go into a name which three clients share.

**Cause.** An error is planted only in a call that overlaps no other, and five of the six need the call before it to be alone as well.
The clients of a shared name start a call every 10 to 30 ms, unless three are under way. So a call is alone only if it takes under 30 ms,
or if a fault has left the other two clients hanging on an earlier name.

| the error needs, alone | median, in ms: 1.0 at a load of 20 | bde3dad beside it | bde3dad at a load of 90 |
| --- | --: | --: | --: |
| a deletion (a deleted manuscript that reads; an image that outlives it) | 28 | 83 | 295 to 387 |
| an import (a text that has been replaced; an import that got 404 with no deletion) | 76 | 77 | 199 to 242 |

At a load of 90, 11 of 3,218 deletions took under 30 ms, and none of 6,176 imports. Even an image's download, which takes 2 ms on a quiet
machine, took 15. So three things meet:

- *The harness* leaves those places to luck. In its first 100 s on a quiet machine, 1.0 had only one or two for three of the errors.
- *Load* takes the luck away.
- *A deletion takes three times as long as in 1.0.* By reading, that is since it now looks up which life it means, and notes that it has begun (AU1 and its family).

No call was shut out. On shared names 96% of the deletions and of the imports had a clear answer. The others met a fault, or another client's deletion.

**Fix.** `stetlab calls` has two more shared names at a time. The first 15 calls on each race, and the other 45 take turns, so there are places after a real race.
The other clients, the faults, the judge and the planting are as they were.

**Test.** `make audit-calls CALLS=faults SEED=31020` passed at a load of 85 to 122. Without the change, at 40 to 125, two runs each lacked six places.

**Cost.** A few more calls in that run.

**Read by somebody else.** As strict: on the earlier names every call still races, since none takes the exclusive turn. The change only adds names.
