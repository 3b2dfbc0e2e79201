# Overload: what holds, and what is missed

Unless a row says otherwise, its figures are from one run on five cores of a machine whose load average was near 100. The scripts want eight cores to themselves. No run lost or doubled a letter.

| the aim | | measured |
| --- | --- | --- |
| 1. The scripts of `bench/overload` pass | **in part** | See the next table. |
| 2. At eight times its capacity a tier saves 90% of its best, and no partition moves | not run again | [Servers](slowness-is-not-failure.md#results) and [stores](who-leads.md#real-processes) moved nothing. The stores' waits were ordinary after 11 to 14 s, against 10. |
| 3. The simulator shows rules 1 to 4, each with a planted flaw | holds | `crowd_test.go`, `placement_test.go`, `resume_test.go` and `replicas_test.go` in `internal/lab/sim`. |
| 4. A third of the nodes falls silent at 70% busy | **nearly** | `zone.py` with 4,800 laptops, in two ways, since it lacked cores. With the servers on one core, 72% busy, every bound held but one: a displaced laptop waited 3.16 s, against 3. With the stores on one core, 78% busy, all held but the return, at 789 ms against 500. In both, no other laptop dialled, and 8 partitions moved. A silent node frees its share of that core, so both are easier than the aim. |
| 5. After a zone's loss, p99 is back within 5 s | **missed** | 8 s at a quarter of full size on 31 machines, where it was 17. The return no longer shows; it stalled 4.7 s. [The causes](dialling-after-a-zone.md). |
| 5. After everybody reconnects, within 6 s | **missed** | 12 s there, where it was 15. That run lacked the longer second dial. Servers and laptops were out of cores, with 5 to 6 ms spent for each laptop on either side, its typing included. |
| 5. A store node with half of its cores is relieved within 15 s | in the simulator only | |
| 6. The trials pass, and no guarantee is lengthened | holds | [All 21](a-deaf-leader.md). A first dial [still has 1.2 s](dialling-after-a-zone.md#the-first-dial-still-has-12-s). `make sites` and `bench/failover.py` were not run again. |

Later runs changed three of those rows. [At a quarter of the size](the-last-run-at-full-size.md) the zone's loss took 6 s, with a relapse, and the reconnection 8; the full size never started, and showed SD1.
The trials [missed one limit of 21 in each of two runs](attacking-the-cluster-of-1.4.md) on busy cores.

## The scripts that had failed

| script | | the attempt, and what stands in the way |
| --- | --- | --- |
| `restart.py stores` | holds: 10 s, against 30 | Servers had [hung up on everybody](dialling-after-a-zone.md#an-outage-of-the-store-hung-up-on-everybody). |
| `uneven.py hot` | holds, narrowly: p99 1.33 s, against 1.45 | Nothing was aimed at it, but each of its 10 moves is now [cheaper](sessions-outlive-their-owner.md). The laptops' one core was full, which may flatter it. A hot node's partitions still share their followers. |
| `api.py export 800` | **missed:** 278 of the best 559 a second are answered, where the bound is 60% | At 3,200 a second only 19% of the server's time goes to exports. Reading the token is 12%, and writing the refusal 12%. With verified tokens remembered, 671 of 1,301 were answered, in a quieter minute. That is 52% for 50%, so it was not kept. No one step of a refusal is dear. |
| `opens.py` | memory holds; the neighbours' p99 and the dials are **missed** | With 6,000 readers on one server of one core, the neighbours' p99 went from 37 to 723 ms, and readers dialled 2.9 times. A door that narrows from 25 ms of delay, and not 100, gave 938 ms and 2.8. So the door's width is not the cause. The server was 88% busy, and the load itself 0.3 to 0.6 s late. Answers' parts probably need rounds of their own, as a crowd's entries have. Both runs lacked the longer second dial. |
| [NS6](bugs/NS6-redials-on-a-saturated-network.md) | **missed:** 1,904 dials for 400 laptops, against 400 | Laptops that [learn from one silence](../experiments/patient-laptops/README.md) dialled 904 times, and settled in 10 s and not 30. But 610 of those are in the first 5 s, before anything can be learnt, and the next failover would be slower. |
