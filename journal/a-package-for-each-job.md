# A package for each job

**The problem.** At e42997f6, `internal/server` had 55 source files and six jobs: sockets, relaying, commits, compaction, the stored
layout and recovery. One struct, `Server`, had 86 methods, and one lock guarded both its laptops and its partitions. `backup` imported
all of it to read stored data. Most of the redesigns planned for 1.2 would have met there.

## First, what only old programs needed

`turns.go` and `offerturns.go` made a laptop of 1.0 take long answers and offers one at a time. With them went the count of declined
proofs, the `Reset` call, and the marks that kept an owner of 1.0 from erasing versions.

The worry was that the turns also bounded hostile laptops. They did not: a turn was for one connection, and a subject may have 1,000.
The real bounds are elsewhere. The owner charges each long answer to its subject, and the relay cuts off a laptop with 16 MiB unread.
`TestALaptopThatTakesManyLongAnswersAtOnceAndReadsNoneIsCutOff` asks for 24 books of 1 MiB at once, and is cut off within two parts of that.

## The split

[ARCHITECTURE.md](../ARCHITECTURE.md) has the result. The choices were these.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do `partition` and `compactor` part? | At the `Job`. The partition decides when, under its lock, and hands over copies. | Moving `maintain.go` and `cuts.go` too, behind an interface. They read or write most fields of a manuscript, so the interface would have been the struct, and another package would have run under the partition's lock. |
| What do the parts share? | A `host.Host`: the `Env`, the store, the log and the compared clocks. | A copy of each in every part's `Config`. The compared clocks have state, so they must be shared anyway. |
| Where do `Op` and `Report` go? | A small package, `link`. | `transport`, which the store uses too, and which should know nothing of manuscripts. |
| How does `socket` reach a laptop? | It imports `relay`, and holds a `*relay.Laptop`. | An interface, which would have had one implementation, and a dynamic call for each message. |
| Do callers of `Server` change? | No. It embeds its parts. | Passing each part to the API, which is tidier, but that was being rewritten at the same time. |
| Does recovery get a package? | Not yet. Its stored half is in `catalog`, and the owner's half in `partition`. | Much of it is about to be deleted. |

The server's one lock became two, the relay's and the partitions'. Nothing on the path of an edit takes either.

## How we know that nothing changed

The simulator hashes every message and store operation of a run, with its time. Seeds 1 to 60, and 1 to 6 with Raft, give the same
hashes before and after the split. The simulator leaves out `socket` and the real connections, which their own tests cover.

**A wrong guess.** We thought that the order in which a stopping server ends its parts could not matter, and stopped the relay whole,
then the partitions. The hashes showed it, in 5 seeds of 66 even after half of the old order was back. All of those runs passed, so
it was another schedule and no bug. But the seeds of regression tests are worth only the schedule that they were found with, so
`Server.Stop` keeps the old order.

## The renames

Older entries use the names on the left.

| was | is |
| --- | --- |
| courier, lobby, trunk | write batcher, unauthenticated connections, multiplexed connection (`mux`) |
| farewell, and its note | leave record, and its body. The laptop's table is still `farewells`. |
| life | incarnation |
| look | owner lookup; in `partition`, the creation check |
| guard, in the store | restart check. A guard is now only a condition on a push. |
| lane, for cuts; of a disk | pool; write queue. A lane is now only the urgent or the bulk half of the store. |
| note, in a commit | section |
| base, in the store; of a file's comments | `snapshotMeta`; `ExportedComments` |
| place, in a queue; in a pool; in a Word file | `queueState`; slot; `nesting` |
| package `recovered` | `fallback`. The mark in manuscripts is still `recovered`. |

*Errand*, *witness* and the notes of imports kept their names, as their code was about to go.
