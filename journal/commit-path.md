# The commit path, the stores' memory, and lost packets

> **Replaced.** This tuned the store on NATS. In [the Raft store](raft-store.md) a commit is one round trip and one sync.

[The peak](peak.md) left three questions: why saving takes 23 ms, whether the stores' memory levels off, and what the stalls of
250, 450 and 950 ms were. **Only the second was settled.** Saving is hardly quicker, and the stalls have a likely cause but no proof.

## Saving

An execution trace of a store showed two Raft entries, and so two syncs on every disk, for each 3 ms wave: its appends woke one by one, and
the first went alone. It also showed NATS deleting its Raft log's files with appends held up, for 6 to 10 ms each.

I tried these on ten virtual machines: 3 stores (`--sweep 15s`) and 4 servers of 4 cores, and 3 of 8 cores for
`stet load --laptops 15000 --docs 10000 --full 0.002`. Each row is one run of 25 to 45 s on a fresh cluster, in this order. The waits are
those of the shard without a crowd. In rows marked * another shard started late, and its burst is in the figures.

| | edits/s | leader | mean commit, by server | saved p50 / p99 / p99.9 | stores' cores |
| --- | --: | --: | --- | --- | --: |
| before (a59e2c5) | 54,000 | 1 | 7.8 to 9.6 | 23.0 / 41 / 59 | 1.63 |
| one wave at a time (0610bb2), `--linger 5ms` | 54,000 | 1 | 6.9 to 8.0 | 21.0 / 37 / 51 | 1.49 |
| * that waits 3 ms for the last wave's callers (03b68c4), `--linger 4ms` | 54,000 | 0 | 8.2 to 9.9 | 25.6 / 51 / 79 | 1.38 |
| * one at a time, no shared beat, links 0.5 ms, `--linger 3ms` | 54,000 | 1 | 7.7 to 9.2 | 25.1 / 48 / 72 | 1.63 |
| one at a time | 54,000 | 1 | 8.3 to 10.3 | 25.1 / 44 / 61 | 1.67 |
| * before | 45,000 | ? | 10.3 to 12.0 | 27.9 / 48 / 67 | 1.80 |
| one at a time | 45,000 | 2 | 9.4 to 11.3 | 26.6 / 46 / 65 | 1.67 |
| **overlapping waves 2 ms apart**, `--linger 5ms` | 45,000 | 1 | 7.7 to 9.2 | 23.6 / 40 / 54 | 1.74 |
| * one at a time, `--linger 5ms` | 45,000 | 0 | 11.6 to 12.6 | 29.4 / 51 / 69 | 1.72 |
| overlapping waves 3 ms apart (5d21080) | 45,000 | 2 | 10.0 to 11.4 | 27.1 / 45 / 63 | 1.61 |
| before | 45,000 | 1 | 8.7 to 9.8 | 25.9 / 43 / 63 | 1.68 |

The machines' drift, and which node happened to lead, moved the figures more than any change did: the old code alone gave 23.0, 25.9 and 27.9.
Four earlier runs are left out, as my script started shards late or wiped the stores under their check.

**What stayed** (eee929e) is overlapping waves 2 ms apart, with the linger still 8 ms, as a shorter one would mean more commits on a fast disk.
That exact combination was not run on these machines. One at a time makes the fewest syncs, but each commit then takes two round trips between
the stores, which would be bad across zones. A wave now makes 1.2 Raft entries, reads ride along with it, and manuscripts' appends go in waves too.
The Raft log's files are kept open until NATS has deleted them, and a server's partitions commit on one beat. I did not measure those apart.

On one busy machine (3 stores, 2 servers, 6,000 edits/s for 10 s; cb2dfd5 and eee929e in turn, twice) the stores' cores fell from 1.70 and 1.73
to 1.25 and 1.36. Saved p99 was 28.7 and 22.5 ms before, and 27.1 and 22.8 after.

**Not built: two commits in flight for each partition.** With waves 2 ms apart it would shorten the mean wait for a commit to start, now half
a commit, by about 2 ms, for twice the commits and their fan-out. A file's head also needs a ledger with nothing unsaved, which a busy manuscript would never have.

**Wrong guess:** that the store makes the tail. Here under 1 commit in 1,000 took over 32 ms, where the peak's first run had 1 in 70. Of a median
of 23 ms, 3 are the laptop's disk, about 4 the wait for a commit and 8 the commit. The other 8 are four hops, the polls and the load's own
work, which I did not take apart. The p99 of `saved` and `seen` also counts the 1% of edits made offline, whose catching up takes longer.

## Memory

A heap profile had two thirds of the manuscripts' leader in NATS's block buffers, loaded by reads. Each segment of a file lies in another
512 kB block, for which NATS takes 1 MB, and a file gains a segment every 20 s until it is cut. So it grows until the slowest cuts come round.

Three stores on one busy machine, `--laptops 3000 --docs 2500 --stored 25000 --rate 8000 --full 0.002`; that leader's resident MB:

| after minutes | 4 | 7 | 10 | 13 | 19 | 22 | 25 | 28 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| before | 215 | 264 | 296 | 377 | 386 | 404 | 271 | 304 |
| blocks cached for 200 ms, not 2 s | 173 | 217 | 295 | 342 | 327 | 393 | 233 | 240 |
| records read straight from the file (eee929e; the largest node, for 14 minutes) | 137 | 146 | 149 | 148 | | | | |

The last run was stopped before its check. So it did level off, after about 13 minutes. The shorter cache, my first guess, did little. A record is now found in its file through a 64 kB buffer
and checked against the index, and NATS is asked only if that fails. In the first two runs of the table above, the largest store had 343 MB before and 126 after.

## Lost packets

Every machine logged TCP's counters and its tunnel's drops five times a second. In steady running nothing was lost: each retransmission was reported
as a duplicate. But whenever a shard started late, and its 5,000 laptops all sent at once, **its own machine's tunnel dropped 22,000 to 28,000 packets**
from a queue of 2,000. Thousands of retransmission timeouts followed, dying out over a second. Any pause of a load machine should do the same, and
would give waits at TCP's 200, 400 and 800 ms. That fits the peak's stalls, but does not explain why all shards saw them at once, and none occurred here unprovoked.

A server's links and its connections to the store now retransmit after 20 ms beyond the round trip, not 200 (`internal/tcp`; Linux 6.15 or later).
I saw no loss on those links, so that is a precaution whose gain was not measured. Laptops' sockets and Raft's are unchanged.
