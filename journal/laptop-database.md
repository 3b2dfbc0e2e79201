# The Go laptop's database

**The problem.** A laptop needs one ordered log for each manuscript, a synced append, and an atomic replacement. A full disk must
be an error that passes. And one process of the load tool must hold thousands of laptops.

## Which database

I chose SQLite before measuring, for how it fails, and measured afterwards (`experiments/laptopdb`; 200 databases in one process,
200 synced writes of 60 bytes each; two runs on a very busy machine, so the CPU is rough).

| | memory | open files | goroutines | CPU a write | bytes a write | when the disk is full |
| --- | --: | --: | --: | --: | --: | --- |
| SQLite (ncruces, pure Go; WAL, 1 kB pages) | 314 kB | 2 | 0 | 199, 276 µs | 5.5 kB | an error, and it recovers |
| Pebble v2, caches shared | 230 kB | 8 | 3 | 181, 189 µs | 4.2 kB | the process exits |
| bbolt | 137 kB | 1 | 0 | 522, 788 µs | 35 kB | an error, and it recovers |

I had guessed that Pebble would be much the heaviest. It is lighter than SQLite in all but files. But it treats a failed write as
fatal, and getting round that would mean never letting it see one. SQLite's file system can also be swapped in Go, so the tests
lose power after every single call. The price is about 40 CPU-seconds in a cold build.

After any failed commit the laptop checkpoints before the next. A failed fsync can leave pages marked clean that were never
written, and the write-ahead log is a chain: a hole in it would drop later, acknowledged commits at the next crash.

## Many laptops on one disk

One database for each laptop means one sync for each edit. At 8,000 edits/s the machine's one disk stopped at about 23,000 writes a
second, and `seen` had a p50 of 1.4 s (35b987f, other work running too). So the load tool shares databases above 1,000 edits/s.

The first shared version (ea38c56) put each write in its manuscript's own range of keys. On a quiet 32-core machine with 1,000
laptops to a disk, the laptops' disks were the whole tail: `local` p50 / p99 was 2 / 557 ms at 20,000 edits/s, 56 / 2,425 at 40,000
and 901 / 7,340 at 80,000, while `saved` came only 13 ms after. I had seen that each write dirties a page of its own, and had
guessed that small pages would do. Since 758a825 and 35b987f:

- On a shared disk small writes go side by side in a journal. A manuscript's are folded into one row at 16 kB or after about a minute.
- Commits there are up to 4 ms apart, and the write-ahead log is 1 MB, not 8, so a checkpoint is short.
- Free pages are given back in small steps, and only when the disk is idle or a third of it is free.
- Entries that the service has anyway are written within 10 s, not 1. A large manuscript is rewritten within 3 minutes of a
  cut, not 10 s: a crowd's 300 rewrites at every cut took 13% of the load's CPU.

| 3,000 laptops, 8,000 edits/s, 40 s, run side by side | MB/s to disk | `local` p50 / p99, ms |
| --- | --: | --: |
| before (1d4b1a5), 1,000 to a disk | 31 to 44 | 58 / 4,325 |
| after (989e701), 1,000 to a disk | 7 to 12 | 31 / 868 |
| after, all on one | 5 to 9 | 83 / 2,048 |

The load average was 150, so the waits only rank these, and starved commits are larger and fewer than quiet ones would be. 40 s
is too short for most folds. A first comparison, with a crowd and before rewrites were spaced out, showed little gain (21 against 15
MB/s), which is what pointed to the rewrites.

I did not build a ring of fixed rows, overwritten in place. By my estimate it would save another third, for much more code.
A laptop with its own disk does not use the journal, so damage to one page stays in the manuscripts on it.
