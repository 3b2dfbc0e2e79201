# Quicker failover, with no quicker suspicion

The aims, for the longest wait at the peak: 0.3 s if a store node is killed, and 1 s if it falls silent; 0.5 and 1.5 s for a server,
until every co-editor has the edit.

A spike had cut the silence before an election from 600 ms to 400, and likewise a laptop's wait for a pong. I left both alone. A loaded
machine pauses for that long, and a needless failover adds to its load. The floor is then 0.6 s for a silence, and a few round trips for an exit,
plus the takeover. All the rest was waiting for ticks and timeouts.

## What each change gains

| change | by itself |
| --- | --- |
| The first in line stands as soon as the leader's connection closes. A member that gets its bid a moment too early keeps it, and one with a longer log stands at once. | An election in under 30 ms in each of 450 simulated exits. It used to wait for one or two ticks of 100 ms. |
| A node holds requests for up to three ticks while a group elects, and proposes them again itself. | They are answered within 20 ms of the election. Before, the client went on to the silent node and waited 300 ms, which fits two takeovers that took 360 and 382 ms beside two of 90 and 121. |
| A new owner announces itself once it has fenced the last. | Not measured alone. Relays looked at each tick, and a lookup could hang on the silent node. Laptops now reopen while the log is being read. |
| Reading steps to a neighbouring key, and does not seek. | 2,500 records of 1 kB: 7.6 and 8.0 ms became 5.1 and 3.6. |
| The owner is told where its entries start, by their sections. | Decoding them was 5 of the 15 points that takeovers had in a profile. |
| A relay does not count its own pause as being cut off. | It used to send every laptop away after any pause of 0.9 s. |

Followers that keep the ledgers folded would save what is left of a takeover, 20 to 160 ms. But every node would then apply every edit, all the time. I did not build it.

**A mistake that 20 seeds found.** At first an exit counted as six ticks of silence on both followers. If the second in line ticked in the next
millisecond, it stood too. Both then waited 0.9 s for the dead node's vote, as that still counted as alive. Now the second waits two ticks, and a node
that has hung up is not waited for.

## Results

`bench/failover.py` runs the standard load with the archive and the witness on. Each cell is the longest wait in ms, to be saved / until every co-editor has it.
No run lost or misread an edit, or had a takeover before its first fault.

| | store killed | store silent | server killed | server silent |
| --- | --- | --- | --- | --- |
| 20,000 edits/s, eight cores shared with the laptops: before | 354 / 362 | 1,104 / 1,103 | 625 / 686 | 1,728 / 2,373 |
| now | 277 / 282 | 836 / 845 | 955 / 1,008, and 548 / 548 | 970 / 2,605 |
| 32,000 edits/s, 16 cores, and 16 for the laptops: before | 246 / 246 | 1,018 / 1,041 | 383 / 384 | 887 / 2,543 |
| now, two runs | 189 / 197, 219 / 220 | 832 / 755, 785 / 746 | 356 / 266, 422 / 333 | 993 / 2,996, 1,005 / 3,056 |
| 80,000 there, now; waits of 396 without a fault | 1,147 / 1,164 | 1,343 / 1,928 | 1,083 / 1,092 | 1,356 / 3,198 |
| 80,000 edits/s on a starved host: before | 2,023 / 2,036 | 3,317 / 3,329 | 2,212 / 2,319 | 3,454 / 4,680 |
| with the first three changes | 2,323 / 2,333 | 2,384 / 2,517 | 3,210 / 3,418 | 3,270 / 3,308 |

On that host, edits waited up to 1.6 s without any fault. **So three aims are met at 32,000 edits/s, and none at 80,000.**
The 32-core rows marked "now" include all other work since be65d0de. In them, co-editors on a silent server wait 0.5 s longer than before, and I have not found why.

While a killed server's laptops returned, nothing in the cluster's profile stood out from its usual work. So I suspect the dialling of the laptops themselves, which share one process.

`stetlab chaos --trials --cold --longest 3s` has full laptops, at 3,000 edits/s. Saving stalled for 135 and 177 ms when a store node was killed, and 630 when one was paused;
for a server, 97 and 890. Network faults took 660 to 1,400. **Two trials were over their limits:**

- A few laptops waited 2.1 to 4 s after their partitions had been handed back to a node that had just restarted. Its 2 s hold for laptops that may prove a loss
  (`holdsEdits`) fits the first figure. The rest is not explained.
- After all stores had been killed, the last laptop resumed in 4.3 s, where the limit is 4. A laptop pauses for up to 2.7, so servers must take it within 1.3.
  With the archive, the stores alone took 1.7. But without it, too, I saw 3.3, 4.1, 4.1 and 5.1 s, against 3.3 to 3.7 before this work. I blamed 48 groups' elections, wrongly: they took 0.75 s.
  A relay refuses laptops until it hears itself, and told a restarted node its topics only once a second. Now it does so on connecting, and six trials took 3.3 to 3.6 s.
  That does not account for the 5.1, and the trial with the archive was not repeated.

## Watchers on a silent server

**This aim is missed.** Only a ping tells a watcher that its server has hung. To leave within 1.5 s it must ping every 0.7 s, and a ping
[costs about 20 µs](faults.md): over 8 cores for 300,000 laptops, against 3 at every 2 s.

| | pings in a minute's lull | it leaves within 1.3 s, if the server hangs so soon after news | later in that minute |
| --- | --: | --: | --: |
| before: after 1 s, then every 2 s | 30 | never | 2.6 s |
| **now:** after 0.7 s, then every 2 s | 30 | 0.7 s | 2.6 s |
| [after an eighth of the lull so far](../experiments/pings-in-a-lull), from 0.7 to 2 s | 38 | 5.6 s | 2.6 s |

The last more than doubles the pings in the short lulls that are commonest, and leaves the longest wait as it is.
