# Code that was not kept

Most of 1.4's speed work was built twice. The first time, it was submitted twice, and CI refused it both times. The checkout that held it was then replaced, so
no line of it is left, and `experiments/` has none. Only these figures are. **None of them describes today's code,** and none can be measured again.
They say what those designs can reach, and what they cost.

## Why it was refused

| | our own last run | CI |
| --- | --- | --- |
| first | passed | One test failed, which did so only now and then. It was a bug in the product. |
| second | 5,406 tests passed in 753 s. A run of the same source straight after had not ended in 21 minutes, on a busy host. | It failed after 1,363 s. Its output was not kept, so the test is not known. |

The second run took 1.8 times as long as usual, and the scheduler had started as many tests as on a quiet machine. So it now
[leaves room for what the host takes](scheduling-tests.md#a-busy-host). That the host was the cause is a guess.

Our mistake was to keep building on work that had not landed, and to end each stretch with as much new code as would pass once.

## What it reached

At full size, on 121 machines, in two runs. Nothing was lost, and both were invalid by the load's own rule.

| | on quiet hosts | on busier ones |
| --- | --: | --: |
| a key to a co-editor, p50 / p99 | 34 / 174 ms | 48 / 279 ms |
| cores | 44 | 47 |
| written to disks | 76 MB/s | 68 MB/s |
| p99 is back after a zone's loss | about 6 s | it stayed near 1 s until the zone returned |
| the same, after everybody reconnects | 7 s | 11 s |

Starved servers set the tail. At a tenth of the size it took 0.62 of [the baseline's](baseline.md) cores and wrote 0.19 of its bytes, with a p99 of 31 to 44 ms.
It did 2.1 times Hocuspocus's edits for each core. A book of steady length grew by 3.2% in 100,000 moves. A browser showed text in 0.04 and 0.20 of the best peer's time.

## What went wrong in it

| design | what it cost | so |
| --- | --- | --- |
| A write-ahead log of our own for Raft, with large records in files | It wrote a fifth of the bytes, but weakened three promises. The sweep's deadline began anew after a node was cut off. The bound on a node's size held only at rest, and was up to 1.4 GiB off. Damage anywhere in the last write could pass as a torn write. | It was not built again. |
| Grafts, when a tenth of all laptops return within a minute | At a quarter of the full size, other writers' keys waited 82 s at p99. Each job decoded a book's unfolded entries up to five times. | The load needs a Monday before grafts count as fast. |
| Opening channels only for manuscripts in use | A key in each of 2,000 idle books took 2.4 s, where it had taken 0.16. | |
| Taking keys before the engine has loaded | An undo that was pressed early was dropped. | |
| A rule against words that a merge doubles | It dropped words that were meant twice, and was taken out. | |
