# Flushes that do not grow with what is stored

## The problem

Release 1.4 got worse for as long as it ran at full size: 1,772 takeovers, half of them after the load had ended. A dump showed the bulk lane's writer behind a flush that synced one table after another.
That node had 9,128 tables for 2.1 GB, and 6,613 of them were under 4 kB. [To keep sweeps small](sweeping-what-changed.md), each flush was cut at every untouched table, and in a large library that is nearly each trim.
Blob files and the machines' disks had been blamed before. Both were wrong guesses.

## The options

One database on a modelled disk (10 ms a sync, 250 MB/s), with 50 records a second replaced at random, and a sweep after 100 s. Counts are for each MB written. One run each, on shared cores; * marks starved ones.

| design | GB | files in a flush | files | syncs | MB | longest write, s | the sweep, s |
| --- | --: | --: | --: | --: | --: | --: | --: |
| cut at untouched tables | 2 | 101 | 15.9 | 18.6 | 3.7 | 0.15 | over 200 |
| | 2* | 123 | 14.1 | 15.0 | 2.6 | **5.1** | over 200 |
| | 20 | 122 | 16.9 | 19.3 | 3.4 | **4.2** | over 200 |
| the same, syncing 16 tables at once (modelled) | 2* | 98 | 14.6 | 16.0 | 2.9 | 0.7 | over 200 |
| at most 64 cuts | 2* | 49 | 9.8 | 10.3 | 5.6 | 0.3 | over 200 |
| **a middle level** | 0.2 | 11 | 4.1 | 5.7 | 2.9 | 0.09 | 15 |
| | 2 | 11 | 9.5 | 12.6 | 6.1 | 0.11 | 41 |
| | 20 | 12 | 19.8 | 27.2 | 8.9 | 0.4 | **over 200** |

- **At most 64 cuts** wrote 418 MB for each under light editing of 20 GB, where the others wrote 25. Its cost follows what is stored.
- **One file for each flush** swept 2 GB in 26 s, but stopped writes for 11 s in a refill.
- **Virtual tables** were not built, since an excised table's file keeps the deleted bytes.
- **Files of our own** were not built. Only erasing in place can avoid rewriting a table for each trim, so 20 GB under heavy editing may need that.

## The choice

Flushes are cut by size alone. Pebble compacts them into one middle level, whose tables it ends before they cover 5 MB of the bottom, and no write waits for that. The format and the rule that erases are as before.

- Writes are slowed once 48 flushes wait. Without that, a refill of 6 GB stopped for 10.8 s; with it, for 0.6 s.
- At first the writer asked Pebble's metrics for that depth. They wait for the manifest, which each compaction syncs, so another goroutine asks.
- The rest after a sweep was always a third of `--sweep`, so one of over 62 s was late, though 100 were promised. A long sweep now shortens the rest.

## What it costs

Sweeps now end, and under heavy editing each rewrites nearly all that is stored: about 25 MB/s for a node with 2 GB, in bursts on up to four cores. At 20 GB under such editing they are too slow.
