# KN124: a server with 2 GB died in an export

**Found by** a slow test, once, on a very busy machine.

**How it showed.** Two readers exported 60 million characters, and the server ran out of memory.

**Cause.** With `GOGC=off` the heap reaches its soft limit, as it would under a starved collector, and the server dies each time. The test's limit is `ulimit -d`, which counts
addresses and not resident memory. Those are 300 to 500 MB more, since Go keeps what it has given back.

| collector | soft limit | resident, with children | outcome |
| --- | --: | --: | --- |
| as usual, 32 threads on 2 busy cores | 2,000 MB | 1,220 to 1,498 MB | lives, 3 of 3 |
| off | 2,000 MB | 1,886 MB | dies while the text is saved |
| off | 1,500 MB | 1,559 MB | dies in the export, 3 of 3 |

**A partial fix.** The soft limit is now 512 MiB below the allowed memory, or a quarter of a small one, also if `GOMEMLIMIT` gives that. It leaves room where resident memory is what counts.
It does not cure the test. That would take an export which holds fewer copies of the text.

**Cost.** A server or store of under 5 GB collects sooner.

**Test.** `TestTheLongestTextIsAnsweredThoughTheCollectorLags` is expected to fail.

**Three more attempts, none kept.** All had the collector off, on a very busy machine, and the server died in the first export.

| change | resident, with children | outcome |
| --- | --: | --- |
| Collect before each large conversion and each rendering | 1,563 MB | dies, 1 of 1 |
| A soft limit of half of `ulimit -d` | 1,084 to 1,090 MB | dies, 3 of 3 |
| Stacks of 512 kB, in case threads took the addresses | 1,554 MB | dies, 1 of 1, with 17 threads |

In the last, addresses stayed about 70 MB above resident memory, and then leapt to 290 MB above it in the last two seconds. So it seems to be the export's large buffers, which need fresh addresses, and no setting of the collector cures that.
