# The leads without a case

The hunt for bugs in 1.0 left leads that nobody had tried, and a list of tests that had been made milder. This is what became of each.
"Ran" means that it was tried for this page, on a machine with a load average of 130 to 260. A test that is only named is in CI.
Rows such as D74 are those of [the promises](../audit/promises.md).

## Leads

| lead | verdict | evidence |
| --- | --- | --- |
| A leaver falls back after a restore | fixed: SY5 | `TestALeaverBringsItsEditsBackExactly` |
| Fallbacks with no base multiply text | fixed: SY3, SY4 | `TestLaptopsWithoutABaseDoNotEachAddTheirOwnVersion` |
| Overlapping marks exhaust a default laptop | fixed | `TestACommenterCannotExhaustALaptopWithDefaultOptions`. Ran the siege with default laptops |
| Two old disks, or a second during a copy | fixed: ST1, ST7; [AD3](bugs/AD3-catching-up-from-old-disks.md) remains | `TestOldDisksAreNoticedThroughALaptop`, `TestASecondEmptyDiskDuringACopyIsNoticed` |
| One replica takes damage for a torn write | fixed: ST10 | `TestALoneNodeNoticesDamageAfterAPowerCut` |
| An old import refills; a piped export skips a change | fixed: FI19, FI20 | `TestAnOldExportDoesNotRefillAManuscriptThatWasEmptied`, `TestAFreshExportThroughThePipeIsImportedInFull` |
| A server dies in an import | a repeat finishes it: AU16, BI8 | `TestAnInterruptedImportCanBeFinished` |
| A suggestion's author can be forged | true; no row | D95 is about cursors and comments |
| Each laptop that never returns pins a cut | true; B5 needs it | `TestEveryRootIsNeeded`. The results now say so |
| Nothing is cut in a recovery | true; D52 promises it | |
| A restore brings back leavers' pins | fixed: [RC1](bugs/RC1-a-restore-brings-back-leavers-pins.md) | |
| A writer who falls to `read` leaves a pin | true; D58 promises it, for the unsent edits | It no longer stops sweeps (KN2, KN6, KN14). `TestAFormerWriterCanStillRead` |
| Any backup takes the series' pins | true; D45 promises it | The older backup then loses no text: `TestRandomRestoresOfAnOlderBackupDropNoText`, and `make fallback`, which I ran |
| No webhook after a restore, and revisions go back | D93 holds | Ran `TestWebhooksTellOfWhatComesBackAfterARestore` (new). The guide now says to forget old revisions |
| Signing out leaves manuscripts; a certificate never expires | D108 needs the first; the second is fixed: AC21 | Ran `sign-in.test.ts`, which now signs out over unsent edits |
| A restore undoes revocations and deletions | the first is fixed: AC18 | `TestARestoreRepeatsTheRevocationsInALogBeforeAnyServerStarts`. A deletion is in no backup made before it, so the operator repeats it |
| A fast clock's token; a server that is cut off | AX1; fixed: AC5 | `TestARevokedTokenDoesNothingThroughAServerThatWasCutOff` |
| A forged state | fixed: SY1, SY14, SY15 | `TestAForgedStateDoesNoMoreThanEditsCould` |
| A replica id has 52 bits | AX2 | |
| A link's address stays under a pin | true; B3 needs it. Not tried | A late edit inside that link must read as linked |
| Ten subjects use up 5,000 members | true; it costs time, as B5 allows | Ran it on `stet serve`. A newcomer was told "retire some", and kept its edit. A member saved. After `stet retire --subject` the edit was saved |
| 5 MB of footnotes | refused, as D69 says | Ran it: a clear error after 28 s. Another book's slowest save meanwhile took 0.16 s |
| Four subjects fill a partition's queue; nested comments take 1.5 GB | the first is not tried, and costs only time | `TestACutThatDoesNotFitInMemoryWaitsAndIsReported`, `TestBombsAreAnsweredWhileOthersAreServed` |
| Different TLS hellos from a writer's own address | not tried; it costs only time | `TestAFloodOfHellosKeepsNobodyElseOut` is about other addresses |
| A stuck manuscript can only be discarded | no known edits make one now: KN1, EN1 | Ran both sieges with no discard before the honest edit |
| One node down and one restarted; `--trust-disk` | the first costs time; the second is fixed: ST18 | `TestANodeThatReturnsAfterTrustDiskDoesNotStopTheOthers` |
| A server knows only removed nodes | true; no row. Not tried | D32 is about the documented steps, which forbid that |
| The fallback is not exact | **[LD6](bugs/LD6-a-merge-kept-a-laptop-out-of-its-own-paragraph.md)**, fixed | Ran `make fallback`: five causes passed 100 trials each, and "a second disaster" failed at its ninth. It now passes 30 |
| Text from before a first sync gets new stamps | D102 holds, and the guarantees now say it | Ran `TestTextFromBeforeTheFirstSyncKeepsItsFormatting` (new) |
| A fallback keeps only 8 marks on a character | true only of a laptop that cannot read its own text whole. Not tried beyond the test | `TestAnOfflineEditOutlivesTheRestoreOfABookThatWasBuriedInComments` |
| Split passages, moved sentences, inline nodes | true; the replay reads the same, and D19 excepts the first | |
| Words are accepted unseen; Word's export accepts breaks | no row. By reading | D113 is about dropping. The export lists those breaks, as D66 asks |
| An image is pasted after its removal, or a restore | true if no laptop has it; D49 and D79 allow that | Ran `TestAnUnusedImageStaysForSevenDays` and `TestABackupKeepsTheImagesThatItHasSeen` (new) |
| A writer can push out versions | **[LD2](bugs/LD2-versions-were-pushed-out.md)**, fixed; **[LD4](bugs/LD4-not-every-deletion-gets-a-version.md)**, fixed later | Ran both. An hourly import did it too |
| A browser may clear unsent edits | true; only the browser decides | The editor calls `persist()`, and the guide tells applications to |
| Tabs of two releases share an engine | holds | `mixed-tabs.test.ts`, with 1.0's real tabs |
| Stalls at the peak; `make trials` | not tried, since they need a quiet machine | |
| 1,000 machines, Docker, macOS, Windows, other browsers, Word | not on one machine | B12 and D42 |
| Real power cuts, and a really full disk | hold | Ran the store's tests with `-own-disks`, which stops ext4 without its cache or journal: all passed but `TestDamage`. It once timed out waiting for a repair, before [its flakiness](flaky-tests.md) was mended, and once could not unmount |
| A missing sync on a laptop | holds for SQLite, LevelDB and IndexedDB | Ran `synced.test.ts` and `synced-browser.test.ts` (new). With `durability: "relaxed"` the second fails at the first word. Whether Chromium syncs its directories is not judged |
| The recovery that begins by itself | fixed: AU5, AD2 | `TestTheRecoveryAfterTwoLostDisksIsExact` |
| Wrong clocks when a recovery begins | **[LD1](bugs/LD1-a-wrong-clock-dated-a-recovery.md)**, fixed | Ran its three tests |
| Adoptions of many megabytes on the Raft store | hold | Ran `TestAStateOfManyMegabytesIsAdoptedAndOutlivesItsOwner` (new), with 16 MiB of text |
| The comments' manuscript in a fallback | fixed | `storage.test.ts`, "a comment that is added after a fallback…" |
| Two processes on one directory | holds; fixed under Node: ED9 | `TestKilledLaptopKeepsWhatItAcknowledged`, `storage.test.ts` |
| Faults during a change of members | covered | `TestStoreSeeds`, `make audit-members` |
| Thousands of partitions | 1,000 hold; 2,000 are not shown | Ran three nodes with 1,000: ready in 31 s, and five books were saved 1.3 s after a kill. With 2,000, and a third of a core each, one group had no leader after four minutes |
| A ledger over `MaxRecord` | **[LD7](bugs/LD7-a-ledger-larger-than-a-record.md)**, fixed | Measured 2.35 MB within the owner's limits |
| Replies over 1 GiB | such a read fails, but only a partition's log can be that long, and it is read in pages | Ran a read of 1.1 GiB of another log, which timed out after two minutes. `TestALongPartitionLogIsReadInPages` |
| WebAssembly near its 4 GB | not tried with one book | For many books, `slow/storage.test.ts` |
| `make schemas` and `make suggestions` whole | not run for this page | |
| What the first record of API calls left out | others cover it | Browsers: `make audit-browser`. Levels, providers, limits and expiring pins: `make audit-publisher`. Laptops' disks: `make crashes`. Upgrades: `TestARollingUpgrade` |
| The large rewrites of tests, line by line; the journal on speed and salvage | not read | They are about code that is gone, or checks that have had second readers since |

Ten revocations each closed a connection on another server within 8 ms, where D85 allows 2 s.
Reading the tests behind the promises also found [LD3](bugs/LD3-a-shared-version-expired-early.md) and [LD5](bugs/LD5-a-withdrawn-key-lasted-too-long.md).

## Tests that had been made milder

| exemption | now |
| --- | --- |
| `siege.test.ts` discarded a book that comments had filled | **Taken out here.** The strict form passes |
| The siege's honest laptops had a `MarkLimit` | **Taken out here,** but for one test, which showed [FL1](bugs/FL1-a-fallback-reads-every-mark.md) |
| The simulator's `seesOnlyTheName` | **Taken out here.** Its backups now do what [KN4](bugs/KN4-typing-under-a-lost-name.md)'s fix needs. 1,600 seeds of a restore pass |
| The player's `lateLeavers`, `onlyLooks`, `seesOnlyTheName` and `goesBack` | Gone |
| `leftBehind`, `ghost` and `lateGhost` | Gone, with the fix of [RC1](bugs/RC1-a-restore-brings-back-leavers-pins.md) |
| A backup may fail at its confirmation, and leave its file | Stays, and hides nothing: such a file now keeps its pins (KN8), and a server can always die at the last step |
| A restless manuscript may be unpinned | Stays only where an operator asks for a cut after each of 20 pins, and the backup reports that. Busy ones are pinned (KN9) |
| After a disaster a word may be there once more for each fallback | Narrowed. The player and the audit hold each fallback to the letters that its laptop had. The player also follows deletions and formats |
| `forked`, `checkAdoption`, `checkSilentFallback`, `made`, the store's last reads, the last address | Stay. Their strict forms had shown no bug |
| `TestDamageInPowerCut` need not count damage after a real power cut | Stays for three replicas, where it demands the repair itself. One replica must notice (ST10) |
| `TestOldDisk`, the last empty paragraph, inline nodes, moved letters, `names.test.ts`, a cut's time | Stay. None was thought to hide a bug, and I did not try their strict forms |
| Tests avoid reading nested comments exactly | `TestLongCommentsSurviveImportsAndVersions` now compares every mark |
