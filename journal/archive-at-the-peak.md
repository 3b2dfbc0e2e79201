# The archive at the peak

**The problem.** [At full size](where-the-time-goes.md) the archive fell 19 s behind a mostly idle bucket, with no fault. The promise is 5.

The run's timeline has the lag growing for 50 s, and then back at 1.4 s. One store node's commits took 74 ms in that first minute. Each of a partition's 2,000 manuscripts has its file written every 20 s,
so a pass finds 100 changed logs for each second since the last. It read each by a call of its own, eight at a time. At 80 ms a call that is 100 a second: the shipper could never catch up.
Neither bytes nor the bucket had a part in it.

[A model](../experiments/archive-lag) runs the real shipper for one partition of 48 in simulated time, for 100 s, with a store that takes a fixed time for each call and a bucket that takes none:

| the most that it is behind, s, with calls of | 10 ms | 40 ms | 80 ms | 120 ms | 200 ms |
| --- | --: | --: | --: | --: | --: |
| eight reads at a time | 1.3 | 2.7 | 27 | 52 | 96 |
| a quarter of the changes at a time, up to 256 and 16 MB | 1.2 | 1.9 | 3.5 | 5.0 | 8.3 |
| **and all groups asked at once, not 32** | 1.2 | 1.7 | **2.7** | 4.0 | 6.7 |

The width follows the backlog, so a calm node makes no larger bursts than it needs. One call that reads many logs was not built: a partition's 100 changes are in 48 groups, so it would join two.

The same change lets a burst of images upload wider. KN130's case, 20 MiB to a bucket that takes 500 ms, is now in time. With a second for each request it still takes 7 s, so the bug stays open.

**What stands in the way.** A pass is about 16 calls in a row, and the lag is up to two passes. So a node whose calls take over 150 ms still breaks the promise, until its partitions [move](who-leads.md).
The model cannot be a test, since the compressors' pool cannot be shared with a bubble of simulated time. The test counts the reads that are under way instead.
