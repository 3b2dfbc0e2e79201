# A manuscript and its partition

## The problem

Four redesigns were about to meet in two packages: the live path, placement, late returns and features for backends. A review of
1.3 found why they would collide.

- `partition` had two jobs. It kept a log, and it kept the life of every manuscript in that log. Each reached into the other's fields.
- It drove `owner.Owner` through 63 methods and fields, in 18 files. A late return went back and forth eight times: `NeedsArchive`,
  `MustThaw`, `Lend`, `Thawing`, the compactor, `TakeThawed`, `Lend` again, and then `AdmitReturns` at each tick.
- `lab/service` had its own copy of that sequence, and the copy differed. It did no reviews, and never compared the file with the log.
- An owner took any name that a relay sent it.

## Where to draw the line

| option | what crosses the line | |
| --- | --- | --- |
| Export `Manuscript`, and leave the lists in the partition | The partition's queues for commits, pools, readings, turns and deferred cuts all hold manuscripts and read their state. | Not built. It is the same tangle with capital letters. |
| **Export the partition's table of manuscripts** | The partition calls a `Table` and its `Session`s. They call back through `Log`. The type `manuscript` stays private. | Chosen |

The review had listed thirteen files to move. The returners' turns, the list of deferred cuts, the pacing of presence, the holds after a start and a
manuscript's half of each round had to go with them. The partition is left with the log, the takeover, marks, links and the lock.

The table reads two things through pointers: the live marks and the recovery's setting. Copies would have to be kept in step under the same lock.

## The owner's jobs

`Ready` lists the kinds of slow work that could start, `Start` hands one out, `Run` does it against a `Workshop`, and `Done` takes the result.
The owner knows the order of the steps. The host knows when there is room, and what to tell the operator. One `Host` replaces fourteen exported fields.

The first sketch had `Ready` hand the jobs out, as etcd's raft does with its messages. That does not fit: a host must be able to leave a job
alone, since a partition reads only 16 files at a time, and each at a bounded rate. It would have needed a queue of jobs that the owner may since have
stopped wanting. So `Ready` is a set of bits that changes nothing and allocates nothing, and can be asked after every commit.

A thaw and a shortcut need the file that a read has just brought. Letting them wait in `Ready` would keep that in memory, so the host starts or skips them at once.

`lab/service` now runs whatever is ready, so a new kind of job needs no change there unless it needs more of the `Workshop`.

## Showing that nothing changed

The simulator hashes every message and every operation of the store, with its time. A refactoring that reorders one timer changes the hash.

| step | seeds with the same hash |
| --- | --- |
| the package | 760 of 760 |
| the jobs | 3,800 of 3,800 |

The seeds were plain, dense, with an archive, with cold pins, with imports, on Raft, and with losses. To keep them equal, a job that ends starts only
the next of its own lane. The simulator's texts are too small for a shortcut, so that rests on the tests of real servers.

Reading the code shows these differences, which no seed met:

- A review can start at a tick, and not only after a commit.
- Each read of the store within a review or an adoption has its own timeout, where two shared one.
- A manuscript stays in memory while a review of it is under way.
- A read that ends during the cut which folds returns in always rests for half a second, even if it needed no thaw.

A keystroke makes 25 allocations on its way through a partition, before and after (`BenchmarkKeystroke`). Five alternating runs on a crowded machine
took 12.5 to 17.5 µs before, and 10.9 to 16.4 after, with [the change to deliveries](an-audience-at-the-owner.md) too.

## Names

An owner now refuses a session or a call for a name of another partition. The refusal is AskAgain, with both numbers, so a laptop keeps its edits and waits.
Moved would have it ask again at once, of the same relay. No relay is known to have sent such a name. The review's next step, one map from names to
partitions that can change, would make that possible, and has not been taken.
