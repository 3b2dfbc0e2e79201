# BD2 (partly open): a server that reaches only reinstalled founders serves an empty store

**Found by** somebody attacking the fix for BS6.

**How it showed.** As [BD1](BD1-reinstalled-founders-outvote-the-cluster.md), but no real node answered the server within a second, and none had called the
founders yet. It needed no fault, since those calls came every 5 s. What laptops saved there could then be lost in silence.

**Who knows better, and what was built.**

1. *The real cluster.* Once all the founders are removed, it calls them at every tick, and an empty founder takes no client in its first
   five ticks. So founders that it can reach never serve. `TestReinstalledFoundersThatTheirClusterCanReachNeverServe`.
2. *The other addresses in `--stores`.* A server does not put an unused store to use while one that the store does not know is silent
   (`DialNew`). It goes on if that refuses connections, since `bench/store-faults-local.sh` starts with such spares, and 1.0 allowed it.
   `TestAServerDoesNotTakeUpAnEmptyStoreWhileAnotherAddressIsSilent`, `TestAFirstStartDoesNotWaitForASpareThatIsNotRunning`.
3. *A laptop's MAC.* Back at the real store, a laptop falls back, which brings what it saved. But an old book's ledger has forgotten its early
   terms. It took the other cluster's place for one of its own, and the laptop dropped its words without a notice. In that doubt a writer now offers
   its state, and falls back if the MAC is not this cluster's. `TestWhatLaptopsSavedInAnotherClusterComesBack`, and for the laptop
   that must not fall back, `TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack`.
4. *The operator.* What no laptop holds stays on the founders' disks, and `docs/operating.md` says how to get it. It is not merged unasked, since
   somebody may have meant to found that cluster. `TestNothingIsLostThatWasSavedInReinstalledFounders`.

**Cost.** See the changelog. A first start waits for a spare in `--stores` whose machine is off, or that is waiting to be added.

**Still open.** The real cluster cannot reach the founders, and no running member of it is in the server's list. Or such a server has put
the founders to use, and another then hears only them. Deletions that were saved there are not brought back, and a laptop of 1.0, or one that only
comments, does not ask whose its state is. `TestANewServerThatReachesOnlyReinstalledFoundersGetsNoAnswer` is marked as expected to fail.

**Why no fix is possible for that.** Take a first installation: three empty disks, their commands, and a server. It must come to serve an empty
store. Now take the same commands years later, with the real cluster cut off. The founders and the server have no disk but an empty one, and
receive the same bytes, so they do the same. A laptop with another cluster's state decides nothing: it comes to a new cluster after a loss without
a backup too, and must then be served. The one bit that differs must come from the operator, and if it is required, no command line of 1.0 starts a cluster.

**Attacked.** The offer of (3) could stall a sound laptop ([CB3](CB3-a-forgotten-laptop-waited-for-memory.md)), or take it for another cluster's
([CB4](CB4-a-sound-state-was-taken-for-another-clusters.md)). `bench/store-faults-local.sh`, whose servers start with absent spares, passes its 100 faults.

**In 1.3** the operator gives that bit: empty nodes found nothing without `--archive`. So founders that are reinstalled with a command line of an earlier release, which had no archive,
now exit (`TestFoundingAClusterTakesADecisionOnItsArchive`), and those with an archive are refused by it. What is left is a command line that still has `--archive none`, to which the proof
applies as before. To refuse that flag at later starts would stop every unit and pod at its first restart.

**Built, and not kept: a consent that is not in the command line.** In `checkArchiveChosen`, `--archive none` let an empty node found a cluster only if its directory had a file named `found`,
as a founding command would leave. That is two lines. With one real node, once each:

| disk | as shipped | with the change |
| --- | --- | --- |
| empty, as after a reinstallation | serves at once | exits |
| empty, with the file | | serves |
| has data, and no file | | serves |

So it closes the case, but the first row is also every first installation with no archive. `--archive none` would no longer found a cluster, as the guides say that it does, and the chart has no
volume to put the file on before its pods start. An init container that wrote it would do so after a reinstallation too. We kept the default that is safe, which is an archive.
