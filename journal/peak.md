# The peak on separate machines

> **Partly replaced.** What this says of the store is of NATS, which [the Raft store](raft-store.md) replaced.

[The results](results/performance.md) have the machines and the commands.

## The problem

The first ten minutes at 80,000 edits/s (ab81357) had a p99 of 188 ms, though an ordinary second's was about 33. The timeline
of each shard showed three kinds of bad second.

1. **The median rose to 60 ms for several seconds, on every shard.** The store's brake metric rose with it. NATS's followers sync
   once for each batch that the leader makes, and the leader makes them as fast as the two quicker disks allow. So the third has no
   slack, falls behind after any hiccup, and the brake then added up to 28 ms to every append.
2. **Every 22 s, the shards with a crowd stalled for 200 to 900 ms**, with `lag` and `local` high: 300 replicas compacting in one process.
3. **Stalls of about 250, 450 and 950 ms on all shards**, with `local` low, and almost no commit over 128 ms. Not explained.

## What was changed

- **Waves** (60dce1c). Partitions' appends are let through together, at least 3 ms apart, so every disk has slack. The brake now
  spaces the waves instead of delaying each append, which cuts syncs by far more for each millisecond that it costs.
- **A crowd waits for a cut to free more** (f23895f): in proportion to its size beyond 64 laptops, since each of them does the cut's work
  too. A crowd of 300 may so keep a log about as large as its snapshot. The deadline for erasing is unchanged.
- The load's long cuts take turns, and its heap is warmed ([tail.md](tail.md)).

| | seen p50 | p99 | p99.9 | seconds with p99 within 50 ms | cores |
| --- | --: | --: | --: | --: | --: |
| ab81357 | 26 | 188 | 565 | 201 of 601 | 7.72 |
| b1085a0 | 24 | 62 | 737 | 403 of 601 | 7.61 |

That is one run each, with different seeds, and the three changes were not measured apart. The p99.9 got **worse**: a crowd's cuts are
rarer, but each takes longer in the load.

## Wrong guesses

- We blamed the store's sweeps for the third kind, until the servers' commit histograms showed that the store had answered in time.
- Runs of 15 to 25 s after the change had p99s of 38 to 50, and suggested that the gate was met. The ten minutes did not agree.

## A third run, which proves little

After [background cuts](cuts-without-a-pause.md), [turns for backlogs](bulk-work.md) and [the store's waves](commit-path.md), the ten minutes gave
p50 50, p99 205 and p99.9 426 ms (eee929e). I first took the doubled median for a regression. But the earlier code gave 51 on the same machines: they were
twice as far apart, and their hosts were overloaded. Replacing the four worst did not help, since the overload moved about. Each laptop machine's p99 ran from
84 to 303 ms, and the worst was the one that lost the most time. I should have measured the machines before the first run, and waited for better ones.

It did show that one slow store disk (8 ms a sync) holds the brake at 10 to 20 ms for everybody. Letting a follower that is behind sync many entries at
once would avoid that, but means changing NATS. Scaling out was not tried again, as a ratio of two such runs would have been noise.

## A fourth run, on quiet machines

At f36fb73, on what was left of [the fleet](fleet.md), it gave p50 40, p99 116 and p99.9 262 ms. I had put the third run's miss down to its overloaded hosts, and
expected about 60. They were only half of it: at 2 ms apart the median alone takes four fifths of the gate. The brake reached its 20 ms, but was mostly off.
The crowds are no longer the tail, as their p99 is the same as everybody's.

## Spent

147 core-hours of virtual machines in all: 27 on faults, 87 on these runs and the long tests, and 33 on a start that failed.
Then 29 on faults again, 19 on the commit, and 53 on the third run and its events. The fourth is counted with the fleet.
