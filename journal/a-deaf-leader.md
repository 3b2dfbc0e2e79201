# A deaf leader, a stuck store, and a request that strayed

## The trial that failed

Once in 21 trials, a leader that could send but not hear stalled saving for 4.5 s, against 3. The guess had been that its word that it is busy kept its peers waiting. **That was wrong.** In the simulator, 48 deaf and mute stores
stalled nobody for over 0.9 s. On real processes I repeated that one fault four times: three stalls were 0.8 s, and one 3.1 s. Its logs showed every partition taken over within 0.8 s, and the record showed that only a few manuscripts had waited.

An owner holds some writers back for 2 s after most of the store has *returned*, in case its disks are old. A node counted any peer that it heard after a silence. But a node that has itself been deaf or cut off hears all its peers
return, and believed for 20 s that they might have restarted. If it inherited a partition in that time, the hold and the laptops' pauses between asks came on top of the failover. So it took two faults in a row, which is what the trials are.

A heartbeat now names its node's run. A peer counts if that has changed, or if its clock has gone back, as after a machine's snapshot. That is also stricter: a restart within half a second used to go unnoticed.

All 21 trials of seed 1402 then held. No lost store node stalled saving for over 0.8 s, and no server for over 1.3. After all stores were killed it resumed in 1.7 s, where it was 3.8.
After the whole cluster was killed it took 3.8 s, against 4, which is still close. The load called that run invalid, as it was 6 ms late at p99 and may be 5.
With the [longer second dial](dialling-after-a-zone.md#when-everybody-reconnects), those two outages took 2.2 and 3.3 s.

## A stuck store is replaced after 0.6 s again

A node whose tick is overdue [says that it is busy](who-leads.md#elections-under-overload), and so one whose store was stuck kept its partitions for 2.3 s. Excusing only a node whose lock changes hands would not do, since a starved holder
keeps it for as long. Now a probe joins the end of the line for a core before each excuse. If it gets its turn, and the lock has still not changed hands, the node is not waiting for a core, and says nothing.
The simulator cannot hold a lock, so `busy_test.go` holds this, and it has not been timed on real processes. The simulator's starved nodes still cause no election.

## A request that strayed into the dead zone

That change moved the simulator's random numbers, and a zone's loss then held one commit for 1.52 s, against a bound of 1.5. It was no bad luck: in 9 of 24 seeds some commit waited 1.1 to 1.7 s, though all leaders were there after 0.8.
A client keeps to a group's homes while they know of no leader. But while a winner passes the group on, they do name one. The client then tried every other node, and waited 600 ms at a dead one. Any refusal by a home now keeps it among them.
The longest commit in those 24 seeds is 0.82 s.
