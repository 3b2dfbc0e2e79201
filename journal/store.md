# Building the store on JetStream

> **Replaced.** NATS is gone. The store is now [etcd's Raft on Pebble](raft-store.md).

[The comparison](choosing-a-store.md) chose NATS, and used it as it comes: a subject for each log, conditional
publishes, purges. The product uses it only to order, replicate and hold messages. [docs/store.md](../internal/store/README.md) says
how it works; this says why. The guard has [its own page](old-disk-guard.md).

## Why not a subject for each log

Reading the source of 2.15.3 ruled it out. I did not build both; the spike is the nearest thing to the other option.

- A filtered read skips a message that fails its checksum, and a damaged block is cut short at the next start. Either
  looks like a purge. So a chain of checksums cannot show that a log's last or only record is gone. That takes
  something which covers all logs: the digest in a checkpoint.
- A purge, or a read, loads each block in the subject's range whose table of subjects has expired.
- A leader answers a read from its own state, without asking whether it still leads.
- Each purged message leaves a tombstone of 30 bytes, and a block is rewritten only when half of it is dead.

With our own index, the condition of an append is judged when it is applied. That made every request safe to repeat on
any node, and the client simple. The price is the index in memory, a full read of the data at each start, and one file
that reaches into NATS's private parts. Clients use net/rpc and not NATS's protocol, because a node must answer while
its engine is off, and a client must tell a slow request from a silent node.

Repair copies the whole node, for one flipped bit as for an empty disk. That is wasteful, but it is one path.

## Measurements

All on one shared machine of 32 cores and one disk, with three processes on loopback. Other work kept its load average
between 5 and 160, and the waits follow that more than anything in the code. Commands are in docs/store.md.

**Appends** (`TestMeasure`): 16 partitions back to back, 4 kB on average, trimmed every 10 s; 1,000 manuscript appends
and 33 trims a second; reads and sweeps going on. Times are for partitions, in ms. No run had a false election.

| commit | load average | sweep | appends/s | p50 | p99 | p99.9 | cores, by node |
| --- | --: | --: | --: | --: | --: | --: | --- |
| 285baf0 | 5 | 12 s | 4,574 | 3.1 | 15.2 | 28 | 2.45, 1.02, 1.01 |
| 1ebd3e0 | 19 | 6 s | 4,152 | 3.4 | 13.6 | 35 | 2.26, 0.97, 0.97 |
| the same | 18 | 6 s | 4,303 | 3.2 | 14.9 | 33 | 1.87, 1.41, 0.98 |
| with `syncAhead` (as in 64bbd50) | 18 | 6 s | 4,269 | 3.4 | 12.3 | 25 | 1.91, 1.44, 1.01 |
| the same | 16 | 6 s | 4,577 | 3.2 | 9.5 | 16 | 2.01, 1.48, 1.05 |
| 30e66be, beside two other store tests | 32 to 53 | 60 s | 1,782 | 7.5 | 28.7 | 63 | 1.43, 0.62, 0.59 |
| 30e66be, 1,200 listeners, beside fault tests | 37 to 126 | 6 s | 509 | 23 | 195 | 615 | 1.03, 0.93, 0.81 |
| 30e66be, 1,200 listeners | 126 to 145 | 6 s | 224 | 60 | 398 | 601 | 0.79, 0.69, 0.63 |

The last two rows ran with the machine starved of CPU and all 1,200 listeners in the writers' process. They show that
so many are served, in batches about 85 ms apart, but not what they cost an append.

NATS syncs 8 MB of a stream at once with appends held up; `syncAhead` does it a block at a time. Its cache held every
block for 10 s, which took 1.1 to 1.3 GB a node; at 2 s (1ebd3e0) it was 0.3 to 0.5 GB. The leader still reached 1.0 GB in the
run with a 60 s sweep. Reading a partition of 2,743 records took 82 ms.

**Disk.** One sweep interval after the last trim, the files were 1.02 times the live data in four runs of four, and a
search of them for trimmed records found none. Under load they were 1.1 to 1.8 times, the most with the 60 s sweep.

**100,000 logs** (`TestManyLogs`, 30e66be, load average 37 to 53), with garbage in every block: 1,013.8 MB of files for
1,000.2 MB live, and 147 MB of memory. A cold start took 3.0 s, `Last` of 10,000 logs at once 0.63 s, and filling an
empty node 6.6 s. Nothing larger was tried.

**The longest append in each trial** (`TestFaults`), in seconds, from the fault until after it was mended. No trial lost or
misread anything.

| the partitions' leader is | 30e66be; load average 32 to 53 | 7bb2a0d; `-own-disks`; load average 64 to 163 |
| --- | --- | --- |
| left alone | 0.03 0.03 0.11 0.14 | not run |
| killed | 0.35 0.36 0.40 0.50 | 0.36 0.37 0.40 0.41 0.42 0.88 |
| paused | 0.96 1.02 1.05 1.14 | 1.02 1.04 1.05 1.09 1.11 1.16 |
| cut off | 1.02 1.04 1.05 1.07 | 1.05 1.42 1.42 1.64 1.77 2.36 |
| unable to send | 1.03 1.04 1.07 1.11 | 1.13 1.22 1.28 1.37 1.50 1.51 |
| unable to hear | 1.01 1.02 1.02 1.05 | 1.83 1.84 1.87 1.87 1.87 1.93 |
| cut from its peers | 1.02 1.02 1.12 1.18 | 0.99 1.15 1.18 1.18 1.39 1.63 |
| cut from one peer | 0.06 0.07 0.08 0.08 | 0.07 0.09 0.10 0.14 2.24 **3.59** |
| cut from clients | 0.59 0.60 0.60 0.60 | 0.56 0.56 0.56 0.96 1.16 **3.71** |
| killed as another ends a 3 s pause | 0.49 1.16 1.27 1.49 | 0.51 2.41 2.54 2.67 2.75 **6.08** |
| destroyed | 0.47 0.50 0.55 0.73 | 0.41 0.54 0.56 0.59 2.00 2.16 |
| rolled back | 0.41 0.42 0.52 0.64 | 0.37 0.40 0.43 0.48 0.66 2.75 |
| killed with both others, and restarted | 1.49 1.62 1.77 1.80 | 2.00 2.43 2.57 3.46 4.26 7.22 |

The older run missed the limit of 3 s three times. The newer one has the fixes below and the brake from
[the fault tests](faults.md), but also a quieter machine and no loop devices, so the gain is not all theirs. With 50 ms
added to every fsync, one failover took 3.0 s.

## What went wrong on the way

- **A stall of 3.65 s with a leader elected after 2.** Tracing another of 2.7 s showed clients waiting at a follower that
  was still catching up from the fault before, and that this follower had been first to stand. Now such a node turns
  requests away, and the longest log stands first (255d85b).
- **A deaf leader cost 1.85 s every time.** Its late replies made clients think that it was back, and they returned to it
  with doubled patience (f556bc4).
- **Slow disks.** With 250 ms added to each fsync an election took 9 s, as each campaign cut the last one short. Turns now
  double (01ffb52); I did not repeat that run.
- **One run of `TestFaults` failed**: an emptied node was not ready after 90 s, while other work saturated the disk (load
  average 1,200). I could not reproduce it. Reading the code found two ways in which a slow disk could keep a node
  from becoming ready, and both are closed (01ffb52, 30e66be). It may also have been plain slowness: a copy syncs
  every block.
- **`TestDamage` was wrong at first.** It waited for a repair that never came, because a sweep had rewritten the flipped
  block from memory. It now lets the sweeps finish, so that only the scrub can find the damage. `TestTwoDamaged` at
  first expected an answer from a client that knew only the damaged node; it now reads through all three during the
  repair, and through each afterwards.
- The random test of the index found that a trim which dropped nothing was garbage to one replica and live to another.
