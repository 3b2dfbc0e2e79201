# Scheduling the tests

**The problem.** Five of nine submissions were refused by CI, nearly always for a test that fails only now and then. CI was by turns
overloaded and idle. It ran 16 packages of up to 32 parallel tests, beside eight web files and the linters, and then 8 such packages under
the race detector. Each stage waited for its longest package, and the slow tests started last. As root, Chromium also raised its own priority.

**How we knew.** The failures were traced one by one, on six cores of a busy machine.

| test | at fault | evidence |
| --- | --- | --- |
| `identity.test.ts` | **Product.** The refusal of an old token could cross the new one. | With answers delayed by 400 ms it failed as in CI. |
| `TestDamageThatAStartDoesNotSee…` | **Test,** probably. The returning node was sent a copy before it read the damage. | With a forced hand-over, 3 of 3 failed, and none after the fix. |
| `TestTheVersionsOfAHugeText…` | **Starvation.** | A restore has 60 s. It took 22 s with priority, and ran out beside the web tests. |
| `TestABookFullOfLinks…` | **Starvation,** and a slow product. | It needs about 500 s of processor time. |
| `api` and `datanode` under the race detector | **Starvation.** | Eleven tests needed 40 to 208 s of processor time each, and a site lived for 300 s. |
| `eviction.test.ts` | Unknown. | It passed 17 of 17. |

## The choice

`internal/lab/suite` makes each test a process with a measured cost, and starts it when that much of the machine is free.

| option | |
| --- | --- |
| The old stages, with fewer packages at once | `go test -p` counts packages, which use from a tenth of a core to all of them. |
| gotestsum | It reruns failures, which we do not want, and neither isolates nor schedules, least of all the web tests. |
| Bays of four cores, with each test pinned to one and 1.25 times its use reserved | The first design, run only on six cores. For 18,000 of the processor seconds it predicted 13 minutes, before builds, linters and 20 slow tests. Reserved cycles that a test does not use are lost, and a burst has only its own bay to draw on. |
| The same, with each test alone under the race detector too | It no longer sees a race between two tests. |
| **One pool, and two priorities** | Chosen. Tests on a real clock may together use 7/8 of the cores, by their averages. Builds, linters and tests that only compute run at nice 10, or 4 if they are long, and fill the rest. `GOMAXPROCS` bounds a burst, and nothing is pinned. |

- **Builds are jobs too,** so the race tests compile while npm installs. The tests are found in the source, so the whole graph is known at
  the start, and the longest chain goes first. A package's build fails if its binary lists other tests than were found.
- **Each job has its own network,** so no two meet on a port. That broke four tests, which build earlier releases and so fetch a module. Those are now built once, beforehand.
- **Jobs share a session.** At first each had its own. But a kernel with autogroups shares the cores among sessions first, so a package of eight
  threads would have weighed as much as the smallest job. That is by reading: our runs were in a control group, where autogroups do not apply.
- **A test without a row** in `.ci/costs.tsv` is taken to be possibly 100 s long, and starts early. Three quarters of the tests take under 3 s, and have none.

## Where the time goes

Two whole runs shared their 32 cores with a load average of 200 to 300, and got about half of them. So these figures are high, and
the 23 minutes that each took say little. The changes below came between the two.

| part | jobs | processor seconds, first run | second run | the most |
| --- | --: | --: | --: | --- |
| race detector | 69 | 6,826 | 5,970, and `client`, which failed | `api` 1,331, `text` 764, `sim` 760, `player` 736 |
| web | 103 | 5,537 | 6,140 | a browser's return with 60 books, 533 |
| Go | 2,114 | 3,573 | 2,947 | `e2e`, `player`, `sim` |
| slow Go tests | 52 | 2,508 | 2,281 | `TestABookFullOfLinks…` 470 |
| builds, with a warm cache in part | 147 | 1,493 | 1,324 | |
| linters, guide, chart | 6 | 863 | 674 | |
| all | | 21,288 | 20,021 | the least for 32 cores is so 10.4 minutes |

| change | what it gains by itself, on that crowded machine |
| --- | --- |
| `t.Parallel()` in 101 long tests of seven packages | Under the race detector `sim`, `text`, `player` and `convert` took about 20 minutes each, on less than a core. The last three then took 9 to 12. |
| `GOGC=400` where heaps are small | 26 to 40% of the processor time of four sampled tests, and 2 to 29% under the race detector. 1600 saved a little more, for up to eight times the memory. |
| `ClearOldWords` stops at the first run that is no correction | It was quadratic. One test's 16.4 s became 1.1 s. Under the race detector it had taken 338 s. |
| A mark under a limit no longer lists all that shows (`text/display_crowded.go`) | That step of `TestARestoreSetsALongMarkOnce…` fell from 8.0 s to 1.7, and the whole from 16.1 to 10.2. It runs under the race detector again. |
| The browser's return with 60 books has its own file | The longest web file took 629 s, of which that test took 394. |
| The linters use the tag that the tests are built with | 577 s of processor time became 363, with whatever the cache had gained. |

**On a quiet machine** (e8ab1af1, a fresh clone, Go's cache nearly empty) the run took **14 min 14 s** and 21,617 s of processor time, of which builds took 2,464.
Its three failures were real ones. For the last 89 s only `text` under the race detector was running, and a fifth of all time was the kernel's. These followed:

| change | what it gains by itself |
| --- | --- |
| `GORACE=clear_shadow_mmap_threshold` | The detector maps its shadow anew for each allocation over 32 kB, and the faults and the lock stall the whole process. Four tests took 6.0, 13.0, 8.8 and 5.0 s of processor time, and then 2.4, 5.7, 7.6 and 4.8. `api` fell from 1,411 s to 917, and `datanode` from 482 to 157. The slowest test of `api` fell from 375 of its 600 s to 147, and the two that had timed out to 8 and 4 s. Those later runs had four cores and not eight, which is part of the gain. |
| Five more parallel tests in `text` | Its serial part had taken 294 s, 100 of them in one new test. Not measured again. |
| Nice 4 for long patient jobs | `text` and `sim` got 1.1 and 1.5 cores, though they could use eight. Not measured again. |

**Tried, with no gain worth having.** Switching off Chromium's own interface saved 5%. In a profile of one web file, Chromium has three quarters of the time, and
no part of ours stands out. `TestABookFullOfLinks…` is flat too: comparing takes 21%, collecting 22%, rendering and parsing 9% each, and the
test's own sampling of memory 16%. An import of that book still takes over a minute. `TestACommitOfManyRecords…` and `TestALongPartitionLog…`, which had timed out under the race detector,
have no hot spot either. They were starved, and the second paid for the detector's mapping: it needs 4.5 s alone, and the two took 34 of 120 s and 40 of 90 s in the crowded run.

**A wrong guess.** We held back a quarter of the cores for the peaks of the timed tests. But with about half of the cores that it
counted on, the first run starved no test. So it is now an eighth.

## Tests that failed now and then

| test | at fault | how we knew | change |
| --- | --- | --- | --- |
| Seven tests of lapsed verdicts in `internal/api` | **Test.** Today's laptop stands for one of release 1.1. After a stall it catches up again, and then rightly converts the old verdict that it has just written. | Two failed at idle priority. With a forced reconnection seven failed, those two with the same words. | The laptop is told to leave old verdicts alone. With the reconnection, all pass. |
| `TestAForgedStateLeavesItsPartitionReadable` | **Our change.** It had been made parallel, and its 850,000 pins then outlasted 20 s under the race detector. | The second run | It runs alone again. |
| `triple-click.test.ts`, after a reload | **Test.** Its helper found a position in one call to the page, and put the cursor there in the next. A co-editor's three letters arrived between the two. | The paste was three letters early. A reloaded page lacked those letters at first in 16 of 18 tries. When they came after the cursor was set, all 18 were right. | The helper finds and selects in one step. |

At 6d540094 three runs in fresh clones took 12 min 1 s, the first with an empty cache of Go's, 11 min 2 s and 10 min 57 s. The first two passed all 4,915 tests. The third failed that last one, so the count of passing runs began again.

A run as `nobody`, on two cores, with empty caches and no Chromium on the path, passed a sample of 33 tests, once the browser's own files were
unpacked even where the machine has them. A whole run on two cores was not made; the costs predict four hours.

## Does everything still run?

At fca25f21 the names in a run's `tests.tsv` were compared with those of the old commands.

| | the old command lists | the run has a verdict for |
| --- | --: | --: |
| `go test -tags flaws ./...`, with the slow tests, examples and fuzz targets | 2,166 | the same 2,166 |
| the same packages under the race detector, but for `e2e` and `chaos` | 1,996 | the same 1,996 |
| files in `web/test` and `web/test/slow` | 103 | 103 |

Of the 1,970 Go tests and 553 web titles in the source of c815019e, six are gone. All went with fixes that changed the behaviour, before this work.

| gone | in its place |
| --- | --- |
| `TestTheLaterBookOfANameComesBack…`, which was expected to fail | `TestTheLaterBookOfANameIsKeptForAdmins…` |
| `TestRestoringOneEndOfARewordedMove…`, likewise | `TestRestoringOneEndOfAMoveBack…`, for what is left of that bug |
| `TestEachLargeDeletionGetsAVersionHoweverMuchWorkThatIs`, likewise | `…HoweverManyThereAre`, likewise |
| `TestTheCopyOfALostManifest…`, `TestABookThatOnlyALostManifest…` | `TestALostOrRottenManifestCostsNothing` |
| "a change to the top node's attributes, which are not stored, is reported" | They are stored now, and two tests cover that. |

One more had come to skip itself under the race detector, and no longer does.


## A busy host

A virtual machine's host can take a third or a half of its cores' time, for many minutes. The costs are averages on a quiet machine, so the timed tests
then claimed more than there was. One such run [was refused](code-that-was-not-kept.md). The scheduler now reads the stolen time every 10 s,
and counts on fewer cores: all of them up to 5% stolen, and half of them from 30%. It never goes below half, so that a run on the worst host still ends within an hour.
No test's limit has changed. A busy host cannot be had on demand, so no run shows what would have failed without the rule.

| whole runs, in fresh clones | the machine | time | result |
| --- | --- | --: | --- |
| 476850d3 | other work, at a load of up to 240 | 17 min | All 4,915 passed. |
| b36e64a2 | nearly quiet | 11 min | A new test had a wrong reference, and failed every time. |
| 650e4685, the release | nothing else, but the host took 27% | 22 min | All 5,173 passed. |

So three passes in a row, each within 15 minutes, are still not shown. On a busy host we chose the pass over the time.
