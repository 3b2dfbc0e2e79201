# Three trade-offs in the server

Both sides of each were built and run on the built-in workload: 7,500 laptops, 2,500 manuscripts, 20,000 edits/s for
20 s, 3 stores and 4 servers on one machine of 32 cores; seeds 1, 2 and 3, with the five settings taken in turn.

    CLUSTER='-- FLAGS' bench/cluster.sh --rate 20000 --laptops 7500 --docs 2500 --duration 20s --laptops-per-disk 500 --seed N

The two losers are `--direct` and `--resident` in commit 028aec5, which the next commit reverts (the runs were of the same
change, on 758a825). Every run read exactly as the replay. The machine's host was busy, and its cores waited for 2 to 7 s in
each second between them, so **trust the cores and bytes, and not the tails**.

| | server cores | servers' MB | seen p50, ms | seen p99, ms | open p50, ms | stored, MB | cuts | laptops' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as shipped | 4.28, 4.20, 4.24 | 851, 841, 848 | 25, 30, 28 | 1376, 328, 131 | 89, 86, 79 | 33.8, 32.7, 33.0 | 451, 439, 414 | 8.9, 9.2, 9.2 |
| `--direct` | 2.85, 2.89, 3.04 | 727, 720, 741 | 40, 29, 23 | 248, 152, 100 | 117, 156, 93 | 33.8, 33.2, 33.1 | 448, 454, 458 | 8.2, 8.8, 9.5 |
| `--resident` | 4.11, 4.39, 4.53 | 1917, 2001, 2005 | 45, 25, 22 | 1491, 393, 193 | 66, 49, 42 | 33.3, 32.3, 33.0 | 419, 409, 397 | 8.7, 9.1, 9.9 |
| cut often | 4.03, 4.10, 4.03 | 874, 863, 892 | 42, 28, 31 | 909, 422, 729 | 114, 85, 97 | 18.2, 17.7, 18.3 | 1167, 759, 503 | 10.2, 10.3, 10.0 |
| cut seldom | 4.22, 4.18, 4.26 | 829, 842, 850 | 29, 26, 25 | 145, 229, 233 | 87, 86, 76 | 43.2, 42.7, 42.8 | 0, 0, 0 | 8.1, 9.1, 8.5 |

## Relaying, or sending laptops to the owner

With `--direct` a server turns a laptop away unless it owns the laptop's first manuscript, and the laptop tries the next.
That saves 1.3 cores, or 30%: the links between servers, whose cost is mostly fixed (64 links, each written every 2 ms).
Its tail was also lower in all three pairs. We had guessed that the hop would show in the median, and it does not.

**Relaying stays**, although it loses here, because this workload is direct's best case: each laptop has one manuscript.
A real one holds many, and would need a connection to each of up to 16 owners, or be relayed after all. A takeover would
break every connection of a partition, where now it only reopens channels. And 1,200 servers behind one address cannot be
chosen by the laptop. Finding the owner by trial also took 230 to 290 ms to catch up, against 43 to 56, though naming the
owner would mend that. What is worth building next is the mixture: relay, but steer a laptop to the owner of the manuscript
that it is typing in.

## An owner with the texts in memory, or only the ledgers

With `--resident` the owner applies every saved edit to a text, and makes snapshots and cuts from that. A new laptop opens
a full-size manuscript in half the time, and a cut takes about a quarter less. But memory more than doubles at a quarter of
the standard load, and the experiment does not even reload texts after a takeover, which would have to read every open
manuscript. **Ledgers only** stays: opening is well within its 300 ms anyway.

## Cutting often, or seldom

Often is `--cut-share 0.05 --cut-min 4096`, and seldom `0.8` and `65536`; the default is `0.2` and `16384`. We expected cuts
to show in the servers' cores, and they do not: they are limited to a quarter of them, and replace flushes. They show on the
laptops, which all compact too, and so in the tail of a crowd that is simulated in one process. Cutting often nearly halves
what is stored for these mostly small manuscripts while they are being edited. A run of 20 s is too short to price the
writes: each manuscript starts part-way to a default cut, so "often" did most of its cuts before the start, and "seldom" none.

The default stays in the middle. It matters only while a manuscript is busy, since a quiet one is cut after two minutes if
that frees 4 kB or 2%, and any with a deletion after ten. Where disks are dearer than laptops' time, `--cut-min 4096` is cheap.
