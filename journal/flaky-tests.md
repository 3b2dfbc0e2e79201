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

## `open` does not wait for a slow server

Two web tests failed once each at a load of over 300. A laptop hangs up after 600 ms without an answer to its dial or ping, and `open` then resolves with `status.missing`.
Both failed in the same way with the first connection held for 2 s, and now pass with it.

- "A laptop that has left waits for its own edits" now waits for `awaitsOwnEdits`, and checks before and after that no text is shown.
- "A slow disk is not taken for a network that is down" could not tell a slow disk from a slow server. It now also checks that no thread both dials and syncs,
  and excuses an empty first text only if the engine has dialed again. It fails with SQLite on the engine's thread.

Other tests that read a text straight after a first `open` can fail likewise on such a machine.
A third failure was [a bug](bugs/ZF1-an-image-that-turns-up-is-taken-for-sent.md).

## The heavy thaw, a second time

`TestALaptopIsToldIfColdPinsAreTooHeavyToThaw` failed once under the race detector. It passed 144 times alone, and also with pauses at seven places and on two starved cores.
Among its package's other tests it failed again, and showed that Ben had simply synced. A thaw is weighed by the book's file. By reading, the megabyte that makes the book heavy
reaches that only if it is flushed before a cut fails, and the pauses had all favoured the flush. The book is now cut with enough memory first, and the server then restarts with too little.
The assertions are the same. That a thaw's weight leaves out the entries in memory is unchanged.

## The small servers' tests, all at once

Two slow tests failed in one run of CI, in which twenty tests of gigabytes began together, beside the browser's slow tests. One was [a bug](bugs/LM2-a-busy-server-cannot-export-a-large-book.md).

`TestTheVersionsOfAHugeTextDoNotKillTheServer` gave a restore 50 s. The API's documents allow each step 25 s, and four times that on a busy server, and a restore has several steps.
So the guard was wrong, and is now the package's usual patience. The server must still answer, stay alive and stay within 2 GB, and the text must be restored.

Under the race detector three tests of `internal/api` outlasted their site's five minutes on a busy machine, and two of them take 120 s on a quiet one. That guard against a hang is now ten minutes.
The third, `TestARestoreSetsALongMarkOnce…`, took 313 s with little beside it. It is left out under the race detector, and runs in `make test`.

## A file that died without a word

CI reported `eviction.test.ts` as "test failed" after 329 s, with no test named. One test had hung, and our limit of five minutes had ended the process.
The hang was [a bug in the product](bugs/ZF2-clearing-a-site-ends-the-worker.md). After the fix, 490 clearings at random moments were all survived, with seven browsers' tests on five cores.
That test now fails at once if the manuscript has an error.

The limit did print which test it was, but above the line that CI's summary starts at. `web/test/reporter.js` now puts a dead file's exit status or signal, and its last errors, into the failure itself.

## The other tests that read straight after `open`

They were found by changing the built Node worker in two ways, and running the files that use it.

| change | tests that failed |
| --- | --- |
| Each laptop's first dial is never answered. | 7 |
| The connection is dropped whenever a book that is not on the disk is opened. | 6 more, one of them only in a second run, so some may be left |

They now use `fetched`, which waits for the text if `open` gave up. "A slow disk is not taken for a network that is down" still checks that `open` waits for a server that answers.
The two heavy books fail a page that is already open (X19), so those are opened again. The browser's worker and the slow tests were not tried in this way.

The tests that depend on when a message arrives were repeated with about twelve files on five cores, and none failed: QY3's mark 480 times, EZ2's 240,
typing that crosses a move or a paste 496, `crossing.test.ts` 10, and the two files on notes 3.

Two margins are thin, and unchanged. Two tests in `tabs.test.ts` allow 5 s, and have taken up to 3.5 s in all. The slow test of a browser with 60 books has taken 458 s of its 900.

## Kills that came faster than a cut may

`TestVersionsSurviveKilledNodes` failed once in a full run, and 1 of 4 copies then had not ended after 70 s. It killed each node about every 5.8 s until every author had three drafts,
and the first needs an operator's cut. After its first takeover or an outage, a node holds such a cut back for 5 s, as in 1.2, so on a busy machine none was ever taken. The test was wrong: no document promises a cut to a node
that never lives that long. After a round of kills with no progress, it now waits for one more draft. The assertions are the same, and 8 of 8 copies passed within 19 s.

## Three that are not mended

A full run at fa2472b0, whose stages took half as long again as usual, failed three tests. Each had passed in the run before, on the same source.

| test | what it said | what is known |
| --- | --- | --- |
| "offline work is sent under a renewed token that grants one more book" (`identity.test.ts`) | The offline words were not on the server after 30 s. | It then passed 12 times of 12. The cause is not known, and may be the product's. Its token lasts 2 s, which a slow page can outlast. |
| `TestACommitOfManyRecordsIsArchivedWhole`, under the race detector | Its import got 503 after two minutes. | That is the import's own limit, so it measures speed there. |
| `TestALongPartitionLogIsReadInPages`, under the race detector | A deadline was exceeded while it filled the log. | It failed under the race detector once before, on a busy disk, and takes about 10 s alone. |

[Scheduling the tests](scheduling-tests.md) goes on from here.
