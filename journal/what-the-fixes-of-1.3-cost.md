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

## With the later fixes

Ranked moves, the notes of rival formats, whole updates of pages and the store's long records came after that. So 52faf358 and a997ddc4 were run in the same way, with the seed 5822.

| | 1.2 | with the fixes |
| --- | --- | --- |
| edits lost, wrong or doubled, of 299,695 a run | 0 | 0 |
| a key reaches a co-editor: the worst p99 among one generator's seconds 10 to 15, ms | 373\*, 118\*, 38.9 | 377\*, 43.5, 60.9 |
| the longest stall, ms | 443\*, 153\*, 57 | 447\*, 283, 247 |
| the easy book's replay, s | 25.1\*, 24.9\*, 18.6 | 28.5\*, 20.8, 22.3 |
| its stored bytes: most, last | 49,480; 24,331 | 49,866; 24,333 |
| the hard book's replay, s | 19.9\*, 18.4\*, 16.5 | 27.0\*, 20.3, 20.0 |
| its stored bytes: most, last | 87,041; 27,270 | 89,956; 27,299 |

Half of these runs met a busy host, and 1.2's one valid run had the quietest. Against that run, replaying takes 12 to 20% longer for the easy book, and 22% for the hard one.
Both valid runs with the fixes had a stall of a quarter of a second, which that run had not. Its cause is not known. The books are 0.8% and 3.3% larger at their peaks.

Not timed: a key in a browser, and SQLite under Node on a quiet machine. Each bug's page has its other costs.

## With the last fixes

Recorded rescues, the dropping of spent moves and the erasure of wording came last. 52faf358 and f4000e89 were run in the same way, with the seed 6933. The two replays ran side by side.

| | 1.2 | with the fixes |
| --- | --- | --- |
| edits lost, wrong or doubled, of 300,408 a run | 0 | 0 |
| a key reaches a co-editor: the worst p99 among one generator's seconds 10 to 15, ms | 90.1\*, 53.8, 53.8 | 58.4, 50.7, 66.6 |
| the longest stall, ms | 103\*, 70, 53 | 68, 59, 76 |
| the easy book's replay, s | 19.0\*, 18.0, 18.5 | 20.4, 19.9, 22.1 |
| its stored bytes: most, last | 50,083; 24,395 | 48,439; 24,399 |
| the hard book's replay, s | 15.0\*, 14.2, 14.6 | 17.4, 17.2, 19.1 |
| its stored bytes: most, last | 83,738; 27,056 | 85,839; 27,259 |

By the medians, replaying takes 10% longer than in 1.2 for the easy book, and 19% for the hard one. The stall of a quarter of a second did not show again.

## Inline nodes, replacements beside moves, and clocks

Those came after ca55b1ea, so it and ee4c1036 were run in the same way, with the seed 7044. The p99 here is of the whole run. A star marks a run that the generator called invalid.

| | before | after |
| --- | --- | --- |
| edits lost, wrong or doubled | 0 | 0 |
| a key reaches a co-editor, p99, ms | 59.9\*, 42.5, 50.2 | 84.0\*, 39.4, 44.0 |
| the longest stall, ms | 120\*, 66, 118 | 188\*, 59, 78 |
| the easy book's replay, s | 22.5\*, 22.2, 20.8 | 23.4\*, 20.3, 23.5 |
| the hard book's replay, s | 20.2\*, 18.9, 17.8 | 20.4\*, 17.3, 21.2 |

No difference shows beyond the runs' spread, and both books' replays print the same bytes. The load has no keys in inline nodes, so those were not timed.
