# Tests that failed only now and then

Two browser tests had each failed once and passed when run again. Running the suites on a crowded machine (a load average
of 100 to 400 on 32 cores), with eight browser test files on four cores, and under the race detector, found five more.
Two of the seven were bugs in the product.

| failure | cause | how we knew | change |
| --- | --- | --- | --- |
| The "Can comment" link gave "Read only". | **Product.** The Share dialog cleared its link in an effect, which runs after the paint. For one frame the old level's link stood beside the new level, so a link to write could be shown as one to read. | A test that reads the field as the choice is drawn failed. | An answer records its level, and is shown only beside that (bed2e1e). |
| A data race in `text` | **Product.** A `Cut.Work` that started after `FinishCut` ran an empty batch on the document that `FinishCut` was using. It wrote only the batch's counters; we found no way to a wrong reading. | The race detector | With no edits to apply, it touches nothing (b9b981b). |
| "Reject all" left suggestions. | The list follows typing after 200 ms, and the button rightly rejects only what is listed. The test was too quick, so the first guess, a slow machine, was wrong. | A delay of 1.5 s gave exactly the same text. | The test presses "Reject all 7" (bed2e1e). |
| The advice about unsent edits differed. | Chromium writes localStorage some seconds late. The test killed it, and expected the revoked token to be forgotten. | A pause of 12 s before the kill gave the same failure. | The test clears localStorage (bf5aa60). |
| `TestVersionsSurviveKilledNodes` had two drafts, not three. | One round of kills was over before a starved cluster had saved three. | Its log | Rounds go on until there are three (bf5aa60). |
| `TestAttacksOnOneBook` got a 503 under the race detector. | The API waits 30 s for a cut, so the test measured speed. | Its log | It asks the server directly (bf5aa60). |
| `TestRestore` ran out of ten minutes on two shared cores. | It cuts every half second. A backup pins and then reads, and tries again, up to 50 times, if a cut comes between. Starved of processor time, backups of 40 kB took 107 and 157 s; the passes were not counted. | The server's log and the store's metrics | `make test` runs one Go package for every two cores (bf5aa60). The test then takes 40 s on two. |

The last cause remains: a backup is slow if manuscripts are cut about as fast as they can be pinned and read.

The web tests now run one file for every four cores. In fresh clones on shared cores, `make test` took 351 s on eight,
and all of `.ci/run` 551 s (6188ec8). On two it passed in 20 minutes, with ten small packages cached (bf5aa60).

## The searches of a store node's files (`internal/store/datanode/disk_test.go`)

**How it showed.** `TestSweep` failed once in CI: "the search cannot find even a live record".

**Cause.** The search listed a running node's files and then read them one by one. A compaction could meanwhile write the
record to a new table and delete the old one. That needs a disk that syncs quickly. With the files in memory, 11 of 1,369
searches missed a live record, and in each a listed file had gone. On a slow disk, none of 1,318 did. The same miss could
have let the test pass with a trimmed record still in the files.

**Fix.** A search, a sum of sizes or a copy is repeated until no file has come or gone during it (`atRest`). None of 1,369
such searches missed. The live record is now looked for on every node, and until it is found, since a write-ahead log
may split it between two blocks. The search of `TestDeletedSentenceLeavesTheStores` (`internal/e2e`) had the same flaw, and
is repeated in the same way.

Two neighbours were mended after reading them. `TestTwoDamaged` flipped a bit in the newest table that held a record, which
after a kill may be the unfinished output of a compaction; it now harms every such table. `TestDamageInPowerCut` took for
granted that its victim, which may be a follower, had written the record to be damaged; it now waits for that.

`TestDamage` could wait in vain for a repair. A compaction that had read the record before the bit flipped, or that took it
from Pebble's cache, replaced the damaged table by a sound one, and nothing was left to repair. That happened in 1 run of 48
with the files in memory. The test now flips a bit again if its tables have gone without a repair.

## Edits that a test took for one entry (`internal/api/version_keeping_test.go`)

`TestTheVersionBeforeADeletionHasItsHeadings` and `…HasAHeadingMadeJustBefore` failed in 5 of 137 runs, and the first in 12
of 42 under the race detector. They stand for an
editor's one action with three edits, made offline, and went online at once. A laptop sends only what is on its disk, so the
first edit sometimes went alone, as an action of its own. They now wait until the edits are acknowledged, and passed 400 times.

## Guards against a hang that measured speed

`TestAFullSizeBookGoesThroughEveryFormatOnASmallServer` gave each import the minute that a helper gives any call. One takes
10 to 25 s, and took longer on a crowded machine. No document promises a time, so it now has the package's usual patience. The
server's own limits on a conversion still apply.

`TestAfterACommenterHasFilledABookWritersSaveAndAnAdminClearsUp` has taken 302 s. It lifted its site's limit of five minutes
only after the server had started, which would then have stopped reading the revocations, and so stopped serving.

`TestServeSurvivesMoreConnectionsThanItHasDescriptors` missed its 20 s once in 19 runs, at a load average of 300, while the tests
around it took five times as long as usual. Saving takes 0 to 3 s, and 9 s on one core that twelve busy loops share. With 24 of them
it took 14 and 16 s, and a trace showed edits being saved throughout, with no refusal. The whole test needs 7 s of processor time. A starved server falls
up to half of the 16 MB behind the typing, and the 20 s must cover that. So the test needs about a thirtieth of a core, and is unchanged.

## How they were found

Running a whole package again and again found little. Repeating each short test by itself, up to 150 times, found more: with and
without the race detector, with 1 to 32 processors, and with `TMPDIR` both on a disk and in memory.

## A known bug that does not always show

`TestALaptopThatCatchesUpFromOldDisksDoesNotFallBack` was marked as always failing, and passed once, which failed the run. It uses real
processes, and why it passed was not found. It is now marked as failing sometimes.

## Three browser tests that failed only on a full machine

The first two were reproduced by running 8 to 12 copies at once on eight cores.

| test | how often | cause |
| --- | --- | --- |
| A comment's box never came (`names.test.ts`) | 1 of 18 | **A bug that lost words.** Empty boxes were cleared by an effect, which runs after painting. It took a box that had been opened meanwhile, so the remark replaced the selected text. They are now cleared when the choice changes. |
| Clearing a site's data hung (`eviction.test.ts`) | 10 of 200 | Chromium 156 never answered the test's own `indexedDB.databases()`, called while the worker made the database again. The edits were stored each time. Without that call, 0 of 200 hung. I first suspected another build of Chromium, wrongly. |
| The costliest pins came in the wrong order (`operator.test.ts`) | 1 of 5 | Since deletions are kept for an undo, both of its "costly" pins cost 7 bytes, and the test had passed by a tie. It now types too, and checks the cost. |

## A held network let a new connection through

`moves-random.test.ts` failed twice on a busy machine, with Ben's offline typing in Ann's text. `Network.hold` held only the connections that were open,
and a laptop that hears nothing dials again. With a sleep of 12 s inside the hold, the typing got through; now that new connections are held too, it does not.

## A new process got through a cut

In `TestAServerDoesNotTakeUpAnEmptyStoreWhileAnotherAddressIsSilent`, at a load of 250, a server once heard from a node that it was cut off from. The rig listed a process only
after starting it, and its proxies let an unlisted caller through. That cause is from reading. A proxy now waits for a start that is under way.
