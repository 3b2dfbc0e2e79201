# What an edit costs two cores

## The problem

Beside Hocuspocus, with a server and three stores on two cores, Stet carried 2.0 times the peer's edits, and the target is 5, which
is about 28,000 edits/s. We blamed the fixed cost of a commit. `perf record -g -e cpu-clock -C` on both cores, at 16,000 edits/s
with 16 partitions, said otherwise (thousandths of a core):

| | |
| --- | --: |
| the server's `sendto` to laptops: 3.7 for each edit, and on loopback it runs the laptop's side of TCP too | 442 |
| its `recvfrom` and `epoll_wait` | 62 |
| the rest of the server, in which no function's own code passes 20, and a look in a map takes about 1 µs | 511 |
| three stores, of which 97 is `fsync`, 51 the runtime's monitor thread and 95 is spent when idle too | 602 |

The load mattered as well. With 100 laptops to a database it paced their commits 12 ms apart at this rate, and `local` alone had a p99 of
36 ms. With 1,000 it has 7. The peer's laptops have no disk at all, so the comparison now uses 1,000 (cadff5f). **That is a change in
the load, not in the product.**

## What stayed

These were measured on a busy machine, mostly one run each, so only counts and large changes in CPU mean anything.

- **Timer slack of 250 µs** (0451a1d). While a thread syncs, Go's monitor thread wakes every 70 µs. With 500 µs of slack, context switches fell
  from 32,900 a second to 21,300 and the stores from 0.52 cores to 0.40; with one partition, from 25,100 to 15,300 and 0.31 to 0.26.
  `stet cluster` sets half of that; a process cannot set it for threads that it has already, so elsewhere it is the supervisor's job.
- **Fewer partitions get larger limits** (6169b45). One partition filled its 8 MB round within seconds, and then wrote every file, 8 at a
  time. The stores used 0.43 to 0.55 cores at 24,000 edits/s before, and 0.31 at 20,000 with this and the slack. The price is that a takeover of
  such a partition may read four times as much, which was not timed.
- **Store requests that are written together leave together, a node's polls wake together** (9274a94), **files are written on shared
  ticks** (6f6219d), and **a courier yields** (a0dedbb). I could not show a gain for any of these by itself.

All of that and the shared beat and waves together (ff08795) ran alternately with da97d70, at 12,000 edits/s on two cores with 16 partitions
and the same load settings. The stores used 0.74, 0.58 and 0.56 cores against 0.94, 0.79 and 0.73, and the server about the same. p99 was 77, 256 and
365 ms against 111, 242 and 344: better in the first pair, and worse in the other two, in which the host took 68 to 158 s from each run.

## What lost

| tried | result |
| --- | --- |
| writing short WebSocket messages by hand (c810cd9) | about 1% of a server: the waits for memory only moved |
| caches in the relay, and looking sockets up in a batch (4a1e850) | user over kernel time 0.79 and 0.84, against 0.89 and 0.72 |
| huge pages for the server's heap, forced from outside | 0.73 and 0.69, against 0.79 and 0.81: 3% of the whole, and Go has no clean way to ask |
| holding store requests for 1 ms | 836 syncs a second against 847. NATS splits a burst of appends into two or three rounds anyway |
| one thread for each store | 835 syncs a second, and a worse tail |
| two couriers on two cores | p99 33, 137 and 125 ms, against 58, 61 and 63 |
| a short kernel time slice for the stores; `GOGC=400`; commits 14 ms apart | no help at 24,000 and 29,000 edits/s, where the cores were full |

The last five were never committed. Not built: one store message for all of a server's partitions, since the store's index, trims and sweeps
all take a message to be one record; and holding back an author's receipt, which would only move the wait to `saved`.

## Wrong guesses

- That the hop from relay to owner in one process, or gob, was dear. The first is under 1% of a server, and net/rpc with gob about a tenth of the stores.
- That a quiet machine would do better. At 24,000 edits/s its median was over 100 ms with the laptops on 30 cores, and about 70 with them on 6.

## What is left

[The target is missed](results/one-machine.md#against-yjs-on-hocuspocus). An edit costs the server 45 to 60 µs, more than half of it in the kernel,
so 28,000 a second would leave the stores almost nothing of two cores. Sixteen partitions still cost about half a core more than one.
