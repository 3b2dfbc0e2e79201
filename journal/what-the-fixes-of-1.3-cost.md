# What the fixes of 1.3 cost

The new editing rules make Backspace a Hide, give a typed mark a fence, and run mends while edits are unsent. The store adds two small keys to each batch.
All of that may touch a keystroke or a cut, so 52faf358 and 36dbd817 were run in turn, three times each, on a machine of 32 cores that ran nothing else. The seed, 4711, was new.

The load is `bench/cluster.sh --rate 20000 --laptops 7500 --docs 2500 --stored 2500 --duration 15s --laptops-per-disk 100 --light 0`, in which ten manuscripts
get about two thirds of the deliveries. The books are `stetlab book --scale 0.1 --away` and `--scale 0.05 --hard 3`, played by `stetlab replay`.

| | 1.2 | with the fixes |
| --- | --- | --- |
| edits lost, wrong or doubled, of 299,922 a run | 0 | 0 |
| a key reaches a co-editor, median, ms | 25.3\*, 22.0, 22.0 | 21.8, 22.0, 24.1\* |
| the same, p99 | 164\*, 42.5, 37.4 | 37.4, 39.9, 188\* |
| cores of servers and stores | 5.57\*, 5.35, 5.42 | 5.37, 5.53, 5.52\* |
| the easy book's replay, s | 20.2, 18.9, 17.8 | 20.9, 19.7, 20.3 |
| its stored bytes: most, last | 50,224; 24,727 | 50,603; 24,737 |
| the hard book's replay, s | 14.6, 14.3, 14.3 | 16.6, 16.8, 14.9 |
| its stored bytes: most, last | 85,036; 27,179 | 86,156; 27,154 |

\* The load judged that run invalid, since its generator lagged. The machine's host was busy.

A key's way through a cluster shows no change. By the medians, replaying takes 7% longer for the easy book and 16% for the hard one. The books are 0.8% and 1.3% larger at their peaks.

Not timed: SQLite under Node on a quiet machine, and what came after 36dbd817. That is the clients' scan for links that run a script, the owner's check of a link's book,
the servers' pings of owners, and Pebble's smaller manifests. Each bug's page has its other costs.
