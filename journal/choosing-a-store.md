# Which engine for durable, replicated storage

> **Replaced.** NATS is gone. The store is now [etcd's Raft on Pebble](raft-store.md).

Spike of 2027-01-04. Code: [experiments/store-spike](../experiments/store-spike/). Versions: nats-server 2.15.3, nats.go 1.56.0, etcd 3.7.4.

This is the comparison as it was written before the store was built. [store.md](store.md) and
[old-disk-guard.md](old-disk-guard.md) say where the product departs from it.

## Recommendation

**Embed NATS JetStream, behind a narrow storage interface.** It is the only embeddable candidate that can also hold the snapshots and that frees disk without maintenance. Neither engine meets every need as shipped. NATS needs four things from us:

1. **An old-disk guard.** Without one, both engines lost confirmed writes.
2. **Shorter election timers.** Stock failover took 5–7 s. There is no option; overwriting private variables gave 1.2–2.1 s in five of six trials and 4.4 s in one.
3. **Group commit** into about 16 partition logs in one stream. So editing servers must send edits through partition owners: 1,200 independent writers missed the latency target by 2.5 times or more.
4. **Our own entry numbers and checksums**, checked on every read. NATS silently skipped a corrupt entry.

**p99 < 20 ms was met only narrowly, and only on a quiet store.** With snapshot writes or truncation going on, both engines gave 26–27 ms. The hop to a partition owner comes on top and was not measured.

If a 2 s failover is a hard limit, or patching NATS is unacceptable, use etcd for logs and leases and keep snapshots elsewhere. That means a second replicated store to write or to run.

## Set-up

3 VMs of 4 cores and a client VM of 8 cores. Round trip about 1 ms; a 4 KiB write with fsync took 1.1–1.6 ms. VM speeds vary between runs, and by up to 2 times between machines. Each figure is a single run of 6–12 s unless stated, so differences of a few ms are noise: the same etcd setting gave a p99 of 13.9 and of 19.5 ms. Writers talked straight to the leader. "Cores" is the busiest storage process.

## Throughput and latency

### Layout A: one conditional append an edit, 10,000 logs, closed loop

| engine | in flight | appends/s | p50 / p99 ms | cores |
| --- | --- | --- | --- | --- |
| etcd | 256 | 16,700 | 14 / 29 | 2.2 |
| etcd | 2,000 | 28,600 | 72 / 105 | 3.0 |
| NATS, 1 stream | 256 | 27,100 | 9 / 15 | 1.1 |
| NATS, 1 stream | 2,000 | 61,800 | 32 / 52 | 1.4 |
| NATS, 16 streams | 256 | 24,000 | 10 / 19 | 1.4 |
| NATS, 16 streams | 2,000 | 86,300 | 23 / 44 | 1.8 |

Neither reaches 80,000/s within 20 ms. More than 2,000 in flight was not tried.

### Layout B: group commit, open loop

p50 / p99 in ms from an edit's arrival to its confirmation (cores).

| partitions | edits/s | etcd | NATS, 1 stream | NATS, a stream a partition |
| --- | --- | --- | --- | --- |
| 16 | 80,000 | 8.4 / 13.9 (0.9) | 9.3 / 15.4 (0.5) | 9.7 / 23.9 (0.9) |
| 16 | 240,000 | 10.1 / 17.0 (0.9) | 11.6 / 22.0 (0.6) | 10.7 / 43.5 (1.0) |
| 64 | 80,000 | 11.2 / 19.9 (1.4) | 10.7 / 17.7 (0.6) | 15.7 / 33.5 (1.3) |
| 64 | 240,000 | 12.3 / 22.0 (1.4) | 11.4 / 19.5 (0.8) | 18.8 / 126 (1.4) |
| 256 | 80,000 | 23.4 / 49.0 (2.1) | 14.8 / 25.8 (1.1) | 55 / 248 (1.5) |
| 256 | 240,000 | 25.8 / 51.0 (2.0) | 15.7 / 28.6 (1.1) | 47 / 268 (1.5) |
| 1,200 | 80,000 | 78 / 136 (2.7) | 36 / 75 (1.1) | with 8 streams: 28 / 53 (1.6) |

With 16 partitions (NATS: 1 stream), at 80,000 edits/s unless stated:

| condition | etcd | NATS |
| --- | --- | --- |
| 40 s run | 9.3 / 19.5 | 10.9 / 19.5 |
| 20 snapshots of 1 MB a second | 11.2 / 26.4 | 12.6 / 26.9 |
| the same at 240,000 edits/s | 14.8 / 55.3 | 13.6 / 28.0 |
| disk capped | 13.1 / 55.3 | 12.1 / 28.6 |
| disk capped, 240,000 edits/s | 16.0 / 61.1 | 13.1 / 53.1 |
| disk capped, 20 snapshots a second | 15.7 / 58.7 | 12.8 / 23.9 |
| guard on, every log truncated each 10 s (20 s run) | 13.4 / 27.4 | 12.3 / 25.8 |
| guard on, nothing else | not run | 12.1 / 23.4 |
| guard on, 100 snapshots a second for 30 s (3 GB) | 279 / 1,110 | 23 / 76 |
| a node's disk and peak memory after those 3 GB | 6.0 GB, 5.3 GB | 3.0 GB, 0.24 GB |

The cap was 2,500 operations a second. It gave a mean fsync of 2 ms, but as bursts with stalls of 50–75 ms, not as an evenly slow disk. etcd's memory and WAL retention were left at their defaults (5,000 entries, snapshot every 10,000); tuning should shrink both.

Single process, on loopback on a larger machine, 80,000 edits/s: etcd 1.7 / 4.4, NATS 4.3 / 8.3.

## Faults

80,000 edits/s on each engine, several engines at once on the same VMs, at most one append a log each 10 ms. Stalls include the client's 500 ms attempt limit. **In every run of this table, every confirmed append was read back in order, with no duplicates.**

| fault | etcd | NATS stock | NATS, short timers |
| --- | --- | --- | --- |
| leader loses power | 1.5 s, 2.0 s | 5.4 s | 1.2 s |
| leader paused for 14 s | 1.1 s, 1.1 s | 6.8 s | 2.1 s |
| one node after another paused for 4 s | 2.1–2.2 s (5 times) | not run | 2.1, 4.4, 1.6, 2.1 s; 0.5 s once, taken to be a follower |
| all three lose power, restarted 2 s later | 3.6 s (14 s with the guard) | 9.8 s | 4.1 s |
| follower restarted with an empty disk | never rejoins; rejoins with the guard | rejoins unaided | rejoins unaided |

- Control: with NATS's default lazy fsync, the power loss of all three left the stream unusable on every node.
- An empty etcd member exits with "already been bootstrapped", or, with cluster state `existing`, panics with "tocommit is out of range".
- NATS (guard on) rebuilt an empty node holding 3 GB in 20 s under load, at a p99 of 34 ms. At that rate 100 GB takes about 11 minutes.

### The old-disk test

C is cut off, 100 writes are confirmed on A and B, A and B are killed, and B comes back with C.

| B's disk | etcd | NATS | either, with its guard |
| --- | --- | --- | --- |
| old | **All 100 lost.** B and C took new writes after 0.7 s. A came back but served nothing. | **All 100 lost.** B and C took new writes after 6 s. A came back with different entries at the same sequences, and reads returned either history. | Refused writes until A returned; nothing lost |
| empty | **All 100 lost.** (On loopback it held: the start-up check passes whenever no peer answers it.) | Refused writes until A returned; nothing lost | Refused writes until A returned; nothing lost |

### The guards

Both keep the engine switched off until it is safe, and assume at most one bad disk of three. Each passed once on the VMs and once on loopback: they are prototypes, not proofs.

- **NATS (about 120 lines).** Each node counts up on its disk ten times a second and durably records its peers' counts. A starting node must hear from both peers. If one saw a higher count than its disk holds, it waits until the other two have committed in every Raft group, wipes itself and joins empty. **A rollback of under about 200 ms goes unseen**, and so does one during which no peer could reach the node.
- **etcd (about 110 lines).** A starting node waits until the other two commit a write without it, then moves the leadership to clear the leader's memory of its log. On a cold start all three compare their WALs' ends and the newest starts first. It has no time window, but costs a 1 s stall at each restart, and the prototype rereads the WAL slowly.

The price: **a node that restarts while another is down stays out** until that one returns or an operator overrides. For B and C, an old disk looks the same as an honest restart.

### One flipped bit in one replica (loopback)

- NATS: with that replica leading, an ordered read returned 999 of 1,000 entries with no error, and the file was not repaired. (When the entry was still in the Raft WAL, the restart hid the damage.)
- etcd: a linearizable read through that member returned the corrupt value with no error. Its optional corruption checks were off.

## Truncation

500 MB written, then all but the last entry of each log dropped. Figures are for one node. A displaced owner's append was refused by both engines, before and after.

| step | etcd | NATS |
| --- | --- | --- |
| written | 898 MB | 510 MB |
| 2 s after truncation | 898 MB, also after compaction | 21–26 MB, with about 5% of the dropped entries still readable |
| after defragmenting | 384 MB | not needed |
| 140 s later | 384 MB; **61% of the dropped entries still readable in the WAL** | under 1 MB; none left |

This searched files, not the raw device, on an otherwise idle store. etcd's figure includes WAL files left by an earlier run.

## What the source says

- **NATS acknowledges after a quorum's fsync, if `SyncAlways` is set.** The leader batches proposals (up to 256 KB or 4,096 entries), syncs its Raft WAL, then sends; followers sync before they answer (`raft.go`). So a commit costs two fsyncs in series. A replicated stream's own files are synced only at Raft snapshots (`SyncOnFlush`, `stream.go`). Batching is within a stream, which is why many streams are slow. A single-replica stream syncs each message.
- **NATS protects against empty disks only.** An empty log's vote counts only if all nodes vote. "Empty" means index 0, so by our reading the protection ends as soon as catching up begins; the guard's wait for a commit closes that.
- **etcd** group-commits one WAL, and the leader syncs in parallel with its followers (`etcdserver/raft.go`). Its suggested maximum database size is 8 GB.

## Jepsen

- [NATS 2.12.1](https://jepsen.io/analyses/nats-2.12.1) (December 2025) found lost writes and split brain from the lazy fsync default (issues 7564, 7567), from corruption on a minority (7549, 7556), and from membership changes (7545). Since then, pull request 7566 makes a node surface corrupt snapshots, and the vendor reports membership fixes in 2.12.3. All five issues were open in the stored copies, which may be stale. Our bit flip shows that 7549's symptom remains, and lazy fsync is still the default.
- [etcd 3.4.3](https://jepsen.io/blog/2020-01-30-etcd-3.4.3) (January 2020): key-value operations were strict-serializable; locks alone are unsafe, so fence the write itself. This is much the better record, and the main argument against our choice.

## Configuration that worked

    server.Options{JetStream: true, StoreDir: dir, SyncAlways: true, MaxPayload: 4 << 20, ...}
    jetstream.StreamConfig{Replicas: 3, Storage: jetstream.FileStorage}   // one for logs, one for snapshots
    // go:linkname, before the server starts (or a three-line patch); pin the version:
    minElectionTimeout, maxElectionTimeout, hbInterval = 1s, 2s, 200ms

- Append with `WithExpectLastSequencePerSubject` and `WithRetryAttempts(0)`; connect with `ReconnectBufSize(-1)`.
- After a time-out, repeat the same append. On error 10071, read the last entry from the leader and compare it. Retry other errors.
- A new owner fences the old one only with its first append, so it must write a marker before serving.
- Purge with `Keep: 1`. An emptied subject's expected sequence returns to 0, which a stale owner could match.
- Leave `AllowDirect` off: any replica answers direct reads, and they returned stale data during the outage.
- Never set `PersistMode` to async: it turns `SyncAlways` off.
- etcd: `TickMs` 100, `ElectionMs` 1000, `QuotaBackendBytes` 8 GiB, `MaxRequestBytes` 4 MiB. Append is a transaction on the owner key's revision and an empty slot.

## On paper only

From general knowledge; nothing here was run.

| engine | for | against |
| --- | --- | --- |
| PostgreSQL + Patroni | mature; group commit; holds 100 GB easily; checksums | not embeddable; needs etcd too; failover usually 10–30 s; needs a pooler and vacuum |
| FoundationDB | best testing record; scales out | not embeddable; cgo client; 100 KB value limit |
| TiKV | scales out; pure Go client | not embeddable; needs a placement cluster; about 10 s failover by default |
| etcd's raft + pebble | could fit every need exactly | a library, not an engine: transport, snapshots, membership and their bugs would be ours |

## Not measured

More than 3 GB of data; snapshots other than 1 MB; 1,200 real connections; leases (NATS KV, etcd leases); the NATS object store and batch publishing; membership changes; runs longer than 45 s; false elections from the short timers on overloaded machines. One NATS 3 GB run was discarded and repeated because etcd's data had filled the shared disk.
