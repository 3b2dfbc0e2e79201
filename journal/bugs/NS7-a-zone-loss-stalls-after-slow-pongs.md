# NS7: after servers had been starved, the loss of one stalled saving for 15 s or more

**Found by** a run of the fleet (KN142), and repeated by the tester of the cluster under stress.

**Cause.** A laptop waits six times a recent slow pong before it gives a server up. Such a pong only halved each minute, however many prompt answers followed.

**Fix.** After 20 answers in a row within 300 ms, and at least 200 ms apart, earlier pongs count as 300 ms at most. A dead server is then left in 1.8 s.

**Cost.** None that shows. These are the false hang-ups in ten minutes of typing, in the model of `TestALossyLinkIsSeldomTakenForADeadOne`:

| packets lost | before | a bound of 500 ms | 400 ms | **300 ms** |
| --- | --- | --- | --- | --- |
| 5% | 0.60 | 0.60 | 0.60 | 0.55 |
| 10% | 3.2 | 3.1 | 3.1 | 2.1 |
| 20% | 7.1 | 7.6 | 10.3 | 6.9 |

A laptop whose writer types nothing gets few answers, and so forgets about as slowly as before.

**Test.** `TestPromptAnswersEndThePatienceOfAnOverload`.
