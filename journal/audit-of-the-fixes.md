# The audit of the fixes

Somebody who wrote none of the fixes since 1.0 checked them against [the promises](../audit/promises.md), with every node
as its own process and with new seeds. This page has every run, the failed ones too. No run was repeated with the same seed.

Fixes were landing meanwhile, so the first runs are of several commits. [A second auditor](#the-second-audit) checked the final code.
Nine people shared the machine's 32 cores, and its load was from 50 to over 300. So the runs say nothing about stalls.

## What was found

| | finding | found by |
| --- | --- | --- |
| [AD2](bugs/AD2-an-uncommitted-cut-kept-every-state-out.md) | After two lost disks, a cut that was never committed kept every laptop's state out | `two-empty`, `two-old` |
| [AD5](bugs/AD5-an-uncommitted-cut-on-old-disks.md) | The first fix for that came too late when the disks were old | `two-old` |
| [AD6](bugs/AD6-old-disks-and-a-survivor-that-kept-running.md) | The fixes for that and for AD3 did not apply on a node that had kept running | `two-old` |
| [AD3](bugs/AD3-catching-up-from-old-disks.md) | A laptop that caught up from old disks fell back | `two-old` |
| [AD1](bugs/AD1-node-directories-not-synced.md) | A Node laptop did not sync its directories | `strace` |
| [AD4](bugs/AD4-burst-of-nested-comments.md) | A burst of nested comments made each slower than the last, in 1.0 too | `audit-publisher` |

[The known issues](../docs/known-issues.md) say which are still open. No run lost an acknowledged edit, or left replicas that differed.

`web/test/synced.test.ts` now follows a Go laptop and a Node laptop with `strace`. Both sync each edit before they acknowledge it,
and before they send it. It writes too little to see LevelDB begin a second log. A browser's syncs are not followed.

## The runs

A run of API calls was made with the harness as it was before it came into the project, so with the judge's first two faults below.
The same command is now `make audit-calls SEED=n CALLS=name`. The others are `make name SEED=n`.

| commit | run | seed | result |
| --- | --- | --: | --- |
| 9b57b00 | `faults` | 41 | **failed:** no violation, but 12 errors could not be planted. At a load of over 300 it made only 23 histories of deleting and making again |
| 9b57b00 | `two-empty` | 41 | **failed:** AD2. Five manuscripts were stuck, which was [RC2](bugs/RC2-no-cut-after-an-adoption.md). The judge wrongly missed a version (2, below) |
| 9b57b00 | `audit-operate` | 4101 | **failed:** five probes that were out of date (3 to 5). No other rule was broken by 964,908 edits and 219 faults |
| 358bbb6 | `audit-publisher` | 4102 | **failed:** stopped by hand after eight minutes, in AD4 |
| 358bbb6 | `restore-leavers` | 41 | passed |
| 358bbb6 | `trust-disk` | 41 | passed |
| 358bbb6 | `two-old` | 41 | **failed:** AD2 and AD3 |
| 358bbb6 | `retire` | 41 | **failed,** with only the recovered paragraphs that the guarantees state |
| 358bbb6 | `audit-restore` | 4103 | **failed:** a probe that was out of date (5), and readers' copies (9) |
| 358bbb6 | `audit-recovery` | 4104 | **failed:** two probes that were out of date (6, 7), and readers' copies (9) |
| 1b02b23 | `restore` | 41 | passed |
| 1b02b23 | `members` | 41 | passed: 17,326 calls and 162,671 edits, and every planted error was caught |
| 1b02b23 | `audit-browser` | 4105 | passed |
| d5bdca8 | `audit-operate` | 4109 | passed |
| d5bdca8 | `audit-recovery` | 4110 | passed |
| d5bdca8 | `audit-restore` | 4111 | **failed:** no violation, but one planted error was missed (8). The same record passes with that mended |
| d5bdca8 | `audit-members` | 4106 | passed |
| d5bdca8 | `audit` | 4107 | passed |
| 4e390e9 | `two-empty` | 42, 43 | passed, both |
| 4e390e9 | `two-old` | 42 | **failed:** AD5 |
| 4e390e9 | `two-old` | 43 | passed |
| 4e390e9 | `trust-disk` | 42 | passed |
| 4e390e9 | `audit-publisher` | 4108 | passed |
| 4e390e9 | `faults` | 42 | **failed:** no violation in 21,569 calls and 210,845 edits, but two errors could not be planted. One of 84 histories took too long to check |
| 2db9e94 | `audit-restore` | 4112 | passed |
| 2db9e94 | `audit-recovery` | 4113 | passed |
| 2db9e94 | `restore`, `restore-leavers` | 42 | passed, both |
| d48f72b | `two-old` | 44, 45 | **failed,** both: AD6 |
| d48f72b | `two-old` | 46 | passed |
| d48f72b | `two-empty` | 44 | passed |
| d48f72b | `trust-disk`, `restore-leavers` | 43 | passed, both |

So `faults` has not passed: neither run broke a rule, but both made too few calls to prove every part of the judge.
The disk was so busy that `retire` 41, `audit-operate` 4109 and `faults` 42 kept their files in memory, to make more calls.

In `two-empty` 41, imports that waited for the recovery held all of a server's places for conversions. Exports then got 503 after
30 s. That cost only time, and has no test.

## Checks that were changed

| | was | is | why |
| --: | --- | --- | --- |
| 1 | A laptop's view lacked its own letter | It must lack it from its own deletion until its kill, and have it otherwise | The judge ignored deletions that a kill had overtaken. `judge_test.go` has the four cases |
| 2 | An erasure meant the version that had its id when it ended | When it was sent | One that spanned the disaster was tied to no version |
| 3 | An import leaves no pin at all | None but `backup` and `backup/leavers` | The service now keeps those. |
| 4 | A false server sends a damaged backup | The same, with the header `Stet-Api` | Without it the command stops before it reads the damage |
| 5 | `stet restore` prints "Restored" first | It must first warn of revocations, and may show its progress | The warning is new |
| 6 | No pin's name contains "/leaver" | None ends so | It matched `backup/leavers` |
| 7 | An offer after the recovery changes nothing | A damaged one changes nothing. A true one is merged, once | The fix for SY3 |
| 8 | Planting an error drops all readings, for speed | For a missing copy it keeps the final ones | Only they show that a reader has lasted |

Two changes by the authors of the fixes were read, and are sound:

9. After a restore a reader may report that it has kept a copy, if it makes no edit. The copy must be on its disk.
   Nothing checks that the service really lacked some of its text.
10. Entries of the service's own merge need not have been typed or announced by a laptop. The rules on lost letters still apply to them.

One line from another's run was read too: `restore-leavers`, seed 5, "a laptop does not show its own acknowledged edit". That laptop
had left, and its new copy first synced from the restored backup, just before the adoption. It had the letter two seconds later.
The judge was left as it is.

## The second audit

Somebody else, who wrote neither the product nor the changes above, read those changes and repeated the check.

### The changed checks, read again

| | as strict? |
| --: | --- |
| 1 | Stricter. Only the run that made the deletion may lack the letter, and now it must |
| 2 | Yes. An erasure still excuses one version at most. If it hit a later one with the same id, that is reported as missing |
| 3 | Yes, for the import's own pin. The same test must first see that pin, so it cannot be blind to it |
| 4 | Yes. The command must still fail, say "damaged", and leave no file |
| 5 | Stricter, since the warning is required |
| 6 | Yes. A laptop's pin ends with its name |
| 7 | **No.** Once every late offer was refused. Now one can change the text, and only one flipped bit was tried against that. The late offer is now altered in all six ways, and made by a reader, a commenter and another manuscript's writer, and under another name. All are refused |
| 8 | Yes. The rule and the verdict on a real record are unchanged. A final reading alone cannot make the rule fail |

### Why `faults` finds no place to plant

It is not only load. See [AE1](bugs/AE1-conversions-queue.md): calls that convert take three to four times as long as in 1.0, so those on a
shared name nearly always overlap. An error is planted only where none do.

With no fault at all, the service answered 503 only to a call on a name that another client deleted meanwhile: 5 of 3,840 calls,
where 1.0 had 3 of 5,559. In the two runs of `faults` and the one of `members`, each call without a clear answer overlapped a fault
or the 3 s after one.

### Its runs

The Go code is final in 45b566d; 5abee64 differs from it by one sentence of a guide. 713a4f4 adds the fix for BE5 to the editor's binding.
The machine's load was from 35 to 100.
Runs of API calls on the first two used the harness as it was before it came into the project, with their files in memory.
No run was repeated with the same build and seed.

| commit | run | seed | result |
| --- | --- | --: | --- |
| 44ff356 | `make audit-calls CALLS=faults` | 71 | **failed:** no violation in 20,608 calls and 214,383 edits, but nine errors could not be planted. The other 20 were caught |
| 44ff356 | `stetlab audit --restores 3` | 7101 | passed, with seven fallbacks. The service merged no state in it, so it did not meet BR4's retirements |
| 44ff356 | `audit-recovery`, with the stricter check 7 | 7102 | passed |
| 44ff356 | the load of `faults` with no faults, for 90 s | 72 | **failed:** no violation, but eight errors could not be planted |
| 44ff356, 1.0 | the same, only to time the calls: 1.0 for 60 s, then both for 30 s | 72, 73 | AE1. Their verdicts were not read |
| 45b566d | `two-old` | 74 to 77 | passed, all four |
| 5abee64 | `faults` | 81 | **failed:** no violation in 17,430 calls and 207,246 edits, but nine errors could not be planted |
| 5abee64 | `members` | 81 | **failed:** no violation in 14,723 calls, but one error could not be planted |
| 5abee64 | `two-empty`, `trust-disk`, `restore-leavers` | 81 | passed, all three |
| 5abee64 | `retire` | 81 | **failed,** with only the recovered paragraphs that the guarantees state, in 559 readings |
| 5abee64 | the load of `faults` with no faults, to sample stacks | 78 | no violation; nothing was planted |
| 5abee64 | `restore` | 81 | passed |
| 5abee64 | `chaos` | 8101 | passed: none of 669,020 edits was lost, wrong, doubled or refused |
| 5abee64 | `audit-restore` | 8102 | passed, with 19 fallbacks. Again the service merged no state |
| 5abee64 | `audit-operate` | 8103 | passed |
| 5abee64 | `audit-recovery`, `audit-browser` | 8104, 8105 | **failed** to start, both: they were run without `make`, and so found no Chromium |
| 5abee64 | `audit-members` | 8106 | passed |
| 5abee64 | `audit-publisher` | 8107 | passed |
| 713a4f4 | `audit-browser` | 8109 | **unfinished:** no rule was broken by 244,065 edits and 243 faults. The auditor's time limit ended it after 11 planted errors, all caught |
| 713a4f4 | `audit-recovery` | 8110 | passed |

There was no time for plain `make audit`. No run of restores met a merge by the service, so none checked BR4's retirements.

## Later changes to tests, read by somebody else

| test | as strict? |
| --- | --- |
| Check 7, in `internal/lab/audit/offers.go` | Stricter. Both offers now meet the same forgeries. A merge is answered as a refusal is, so for the late one only the reading of the text tells, and that is made before the true offer. The text of the other manuscript is not read |
| `web/test/binding.test.ts`, releasing its editors (BE5) | Yes. Seeds, steps and assertions are the same, and the two new lines come after the last assertion |
| `unpackClient`, moved from `web/test/upgrade.test.ts` | Yes. It is the same, line for line, and in the same directory |
| `TestDamage` and `TestDamageDuringSweep` | Stricter. Every table with the record is harmed, and the test fails if there is none. By reading, a compaction that has read the record just before the pause can still undo the harm; the test would then fail, and not pass |
| `web/test/recovered.test.ts` | Stricter. The banner must now go before the undo, so the old one cannot pass for the new |
| `TestAnImageIsKeptForAReferenceThatACutOfRelease1Dropped` (RS8) | Stricter. Its stand-in for 1.0 also drops the new record, which 1.0 never writes. The first assertion is the same, and the image must now go in the end |
| `TestANameThatRelease1DeletedGetsNoFirstComment` (RS10) | Stricter. The comments must not exist, where they had to be empty. The refusal is asserted, and honest first comments must get through |
| `ImportInPart`, in `internal/api/export_test.go` (BI8) | Yes, and closer to a real failure: all edits are made and noted by the real code, and the push is cut short. No caller's expectation changed |
| `TestPandocAndLibreOfficeReadTheSameBookAfterStet` | Yes, by reading. It is still an exact comparison, and now requires the label that docs/access.md promises |
| `checkLoss`, in the simulator (SU1) | Yes. The store's own report counts only in a rollback of the real store, which no earlier seed had. There it must still follow a real loss, and it writes the same setting as `stet store`. It is counted just before that write, which is repeated until it succeeds |
| `spoilNotes`, taken out of `TestNotesThatMakeNoSenseDoNotStopTheirPartition` | Yes. With 0 it writes the same bytes, and the assertions are the same |
| `bench/store-faults-local.sh` | Yes. The nodes are killed after the last check, and only the clean-up is tried twice |

## The changes that came with RC1, BR5 and LD1 to LD7, read by somebody else

| test | as strict? |
| --- | --- |
| `TestReplay`, "the text has it already" | Yes. It moved to `Complete`, which must list it too. A new row holds `Replay` to keeping both |
| `TestReplay`, "far apart" | **Weaker, on purpose.** A deletion beside a co-editor's change is no longer made. It must be marked and listed, so no word is lost and nothing is hidden |
| BR5's marked test | Yes. The case that left it is a passing row, with the exact result |
| The story in which the notice lists a paragraph; `checkFallback` | Stricter. A paragraph that is listed as present excuses no unmade change |
| The two hand-written laptops that decline now send a Pong | Yes. The real client of 1.0 does, and was tried |
| RC1's test, in which Ben reconnects | Yes, for what can be promised. It first demands the pin, and Ben has lost his access. It did not try a copy that had started less often: BB1 |
| The player retires no leaver | Stricter. Its new check is off once a disk is cloned, and no check asks that a clone keeps its pin |
| The simulator's `strayPin` | Stricter: a restore excuses no pin. It still retires after a swapped disk, so it could not see BB1 either |
| The sieges without a discard or a limit on marks; the simulator without `seesOnlyTheName` | Stricter, though one siege has its limit again (FL1). Its backups note that they have begun, as real ones do |
| `strace.ts` | Yes. It is a move, but for two filters. The word must still be seen masked on a socket, and the count of answers is still exact |
| The test of the versions' bytes skips under `-short` | Yes, as long as the plain run has it |
| `cutPower` without a mounted image | Yes. It could only have hit another file system. It would be better to fail there than to return |
| `restoreProgress`, in `internal/lab/audit/operate.go` (AF1) | Yes. `showProgress` prints a line without a count until the first one is known. Only that line is newly accepted, and the result must still follow |
| `web/test/paragraph-ends.test.ts`: the random test no longer has both writers online | **No, weaker.** That case held with the lossy move, and is BE4 now, with a marked test and a line in the README. Waiting until a laptop has noticed that it is offline leaves out the same case |
| The same: "…if both left…", without its 16 s sleep; BE2's mark | Yes. No time decides any more, and the assertions on the comment and the deletion stay. Taking the mark off is stricter |
| The same: `tie()` has Ann insert outside her editor | Yes. Her editor could rank her words first, and the swap would then not be tested |
| `docs/design.md`, reworded for the era at a paragraph's end | **No, a weaker promise** than D19. The wording is restored; see [BG1](bugs/BG1-a-new-era-split-a-passage.md) |
| AX1's test, which was made to pass with `ahead=true` | No: the API's default keeps the gap. The test is back as it was, marked as expected to fail, and the one with `ahead=true` stands beside it |
| The tests of JA1 and BJ5 | Yes. Only their marks are gone |
| The tests of bombs | Stricter, with two senders and the children's memory. But their bystander now needs only a small place, which hid BC3, and their full-size book has no links or comments, which hid BC1. Each has a new test |
| `share_test.go` in `internal/server`, and `export_test.go` in `internal/api` | Yes. They only set up an account, and the children's memory |

## The last changes to tests, read by somebody else

| test | as strict? |
| --- | --- |
| `TestSweep`, `TestLoneNode` and `TestDeletedSentenceLeavesTheStores`, whose looks at files repeat | Stricter. A record that a compaction moves can no longer be missed. The search for a live record may now wait, but it only checks the search, and covers every node |
| `TestDamage` strikes again | Yes. Only if the harmed tables have gone with no repair, and the second strike fails unless a table has the record intact. The repair is still demanded |
| `TestTwoDamaged`, `TestDamageInPowerCut` | Stricter. More is harmed, or the harm can no longer miss. Records and assertions are the same |
| The three tests of the version before a deletion wait for the acknowledgement | The assertions are the same, and the case is narrower. If the edits reach the log in separate entries, the version may lack a heading that was taken off just before the deletion. These tests no longer meet that |
| `TestAfterACommenterHasFilledABook…` | Yes. Its five minutes had been lifted already, but not for the server |
| `TestAFullSizeBookGoesThroughEveryFormatOnASmallServer` | **No, weaker in time.** An import may take four minutes, where it had one. The answers are checked as before, and the server still ends a slow step. It was left so: one step alone may now take 60 s, and no document promises a time |
| `TestAnOfflineEditOutlivesTheRestore…`, with a `MarkLimit` again | **No, weaker,** and as it was in 1.0: the exemption is back, for FL1. The marked test excuses any failure, so nothing checked that a default laptop keeps its edit. A new test does, with 500 comments. With 4,000 that is still unchecked |
| `offer`, in `internal/lab/audit/offers.go` (AF2) | Stricter. That refusal has the code of an adoption, and could pass for one. If it lasts, the probe fails, and the text is read after the forgeries as before |
| The probe "expires while connected" (AF4) | Yes, in every run that passed before. A second connection that is made after the 4 s would only show that an expired token is refused |
| Two stories of recovery gain a warning (BB2); the step `tomorrow` | Yes. The notices and the texts are still compared exactly, and the texts are the same |
| LD4's test, with 40 drafts and no mark | Stricter. That is more than two searches of 16 could make |
| `TestWordsBegunAtABlocksEndOutrankABreak…`, in which the other writes last | **No, weaker.** The case that it lost is BE4. No choice of stamps brings it back without breaking D19 ([BG1](bugs/BG1-a-new-era-split-a-passage.md)) |
| KN10's original case, marked as BE4; BG1's mark | **No, weaker:** the first passed, and may now fail. It is marked as failing only at times, so it checks nothing. Taking BG1's mark off is stricter |
| The tests of FJ1, after part of its fix was undone | **No, weaker,** as the fix is. "Made again" is now the marked test, which asks only that the version is not listed. "Made again and discarded" is gone. So is `TestAVersionThatIsSavedAsADiscardBeginsIsNotSwept`, with the code that it called. The tests of BF1 and BF2 are unchanged |
| `TestALaptopThatHasLeftDoesNotSyncWithoutItsOwnEdits`, rewritten with the fix for AF3 | Stricter. The old one passed on a refusal, and looked for one word. The new one demands neither a sync nor a refusal, then the exact text on the same connection, in three stories and across a restart. Its 200 ms can only miss a bug, and cannot fail a sound build |

## The third audit

Somebody who wrote none of the product repeated the check with new seeds, on the harness as it was before it came into the project. Fixes landed meanwhile.
The machine's load was from 35 to 310, on 32 cores. No run was repeated with the same build and seed.
No run lost an acknowledged edit, left replicas that differed, or served a revoked token.

| | finding | found by |
| --- | --- | --- |
| [AF6](bugs/AF6-no-cut-ends-after-a-recovery.md) | After a recovery, no cut ends for many minutes | `audit-recovery` |
| [AF5](bugs/AF5-many-versions-delay-erasure.md) | Making many versions delays cuts, and so erasure | `audit`, `audit-browser` |
| [AF3](bugs/AF3-a-leaver-reads-the-backup.md) | A laptop that had left synced without its own last edits | `restore-leavers` |
| [AF1](bugs/AF1-a-progress-line-failed-a-probe.md), [AF2](bugs/AF2-an-offer-that-must-wait-failed-a-probe.md), [AF4](bugs/AF4-a-token-was-tried-before-it-expired.md) | Three probes were wrong | `audit-recovery`, `audit-restore`, `audit` |

"No place" counts the errors that could not be planted, which fails a run though no rule is broken. "The old judge" is change 1 above: a laptop deleted its own
letter, and was killed before that was acknowledged. Each such record was judged again by `stetlab calls judge`, which found no violation.

| commit | passed | failed |
| --- | --- | --- |
| 8f3d596 | `two-empty`, `two-old` and `restore-leavers` 201 to 203; `trust-disk` 201, 202; `restore` 201; `audit-browser` 20102; late merges 20104 to 20106 | `faults` 201: no place for 12. `members` 201: for 2. Long faults on five stores, 20107: for 2. `two-old` 204: the old judge. `retire` 201: recovered paragraphs, and no place for 1. `audit-recovery` 20101: AF1. `audit --restores 3` 20103: AF1, and a slow paste (below) |
| 181925f | `two-old` 211 to 213; `two-empty`, `trust-disk` and `restore` 211, 212; `restore-leavers` 212; `chaos` 21103; `audit-restore` 21106; `audit-operate` 21107; `audit-publisher` 21108; late merges 21105 | `faults` 211, 212: no place for 12. `members` 211, 212: for 6. Both of 211 also met the old judge. `restore-leavers` 211: AF3. `retire` 211: recovered paragraphs, and no place for 1. `audit-recovery` 21104: AF2. `audit` 21101: no version could be named for 108 s (AF5), and no tagged letter was left to check. `audit-browser` 21102: no version could be named, and a time limit ended it before its verdict |
| 15c3d91 | `two-old`, `two-empty`, `trust-disk` and `restore-leavers` 221; late merges 22105 | `audit` 22101: AF4. `audit-recovery` 22104: AF6, stopped by hand |
| db99917 | `restore`, `two-old` and `two-empty` 231 to 233; `trust-disk` and `restore-leavers` 231, 232; `audit` 23101; `audit-restore` 23104; `chaos` 23105 | `retire` 231: only the recovered paragraphs that the guarantees state. `audit-browser` 23102: AF5. `audit-recovery` 23103: AF6, stopped by hand |
| 61def99 | `restore`, `two-old` and `two-empty` 234, 235; `trust-disk` and `restore-leavers` 233 to 235; `members` 231, with every planted error caught | `faults` 231: no place for 4. `audit-browser` 23102: AF5 again, with 12,864 letters, though the rest after a cut was mended |
| 0879ba5, with the fix for AF3 | `restore-leavers` 211, and 241 to 245; `restore` 241, 242 | None. Nothing else was run |
| d09732f, with LD4's fix undone (run by the author of that change) | `audit-recovery` 23103; `audit-browser` 23102 | `faults` 251 to 253 were cut off by too short a time limit, with no verdict |

So `faults` has still not passed, and `members` has once. The lower the load, the fewer places they lacked. Neither has run on a quiet machine.

**Late merges** is a variant of `audit-restore` that is not in the project. The only laptops that have read the end of the lost log return after the recovery,
and so do two whose last edits were saved without their hearing of it ([BR4](bugs/BR4-merged-edits-are-sent-again.md)). The service logged from 6 to 38 entries of merges in each run.
Besides that audit's rules, no reading had a letter twice without the mark `recovered`.

**The slow paste** took over 90 s to be saved in a manuscript of 63 MiB, at a load of 280. It was saved later. Timed alone, the last three pastes before "full" took 4 to 8 s,
and the others 0.2 s. They wait for a cut of the whole text, which 1.0's do not.

Some runs were only made to find a cause:

| build | run | result |
| --- | --- | --- |
| 181925f and 1.0, side by side at a load of 280 | the load of `faults` for 60 s, with no faults or verdict | Medians: an export took 3.3 s and 7.1 s, an import 4.5 s and 13.2 s, a deletion 10.1 s and 1.3 s. Each is of only 5 to 38 calls |
| 15c3d91, held to two cores | `audit` 21101, stopped by hand | Cuts stopped within 80 s. Profiles had over half of the work of two store nodes and a server in making versions |
| 61def99, with a cut's versions limited to 16 | `audit-recovery` 23103, `audit-browser` 23102 | Both passed |

## The fourth audit

Somebody who wrote none of the product repeated the check with new seeds. Runs of API calls were made with the harness as it was before it came into the project,
unless they are named `audit-calls`. The load is the machine's, on 32 cores. No run was repeated with the same build and seed.

| | finding | found by |
| --- | --- | --- |
| [AG1](bugs/AG1-no-place-to-plant-an-error.md) | Why `faults` finds no place to plant some errors | `faults` |
| [AG2](bugs/AG2-a-starting-server-refused-waiting-laptops.md) | A server that had just started turned away the laptops that had waited for it | `make trials` |

| commit | run | seed | load | result |
| --- | --- | --: | --: | --- |
| bde3dad | `faults` | 301 to 305 | to 104 | **failed,** all five: no violation in about 31,000 calls each, but no place for 3, 4, 4, 4 and 3 errors |
| bde3dad | `members` | 301 to 305 | about 60 to 100 | passed, all five |
| bde3dad | `faults`, with its files in memory | 31001 | 19 to 66 | passed, for the first time: every planted error was caught |
| bde3dad | the same | 31002, 31003 | 19 to 75 | **failed:** no violation, but no place for 2 and for 1 |
| bde3dad | the same | 31004, 31005 | 40 to 125 | **failed:** no violation, but no place for 6 each |
| ed90403 | `two-old` | 31010, 31011 | 81 to 120 | passed, both |
| ed90403 | `restore`, `restore-leavers`, `two-empty`, `trust-disk` | 31010 | 83 to 125 | passed, all four |
| ed90403 | `retire` | 31010 | 82 to 122 | **failed,** with only the recovered paragraphs that the guarantees state, in 123 readings |
| ed90403 | `audit-calls CALLS=faults`, with the change for AG1 | 31020 | 85 to 122 | passed |
| ed90403 | `trials`, with its files in memory | 31021 | 85 to 110 | **failed:** AG2. Saving resumed 4,169 ms after the whole cluster was started again, where 4,000 are allowed. No loss of one node stalled it for over 1.1 s, and no edit was lost |
| ed90403 | `bench/fleet.sh`, with `SMALL=32 LASTS=120 STAGE=45` | | about 85 | passed: 36 hosts, 40 servers, 437 laptops and 94,203 edits. Hosts that no fault hit waited at most 1.4 s to save |
| ed90403 | the same, with `SMALL=72 LASTS=180 STAGE=60`, on 8 cores and 15 GB | | about 80 | passed: 76 hosts, 88 servers, 929 laptops and 321,545 edits. Again 1.4 s |
| 74e0f6b | `audit-restore`, `audit-recovery`, `audit-browser`, `audit-operate`, `audit-publisher` | 31030 to 31034 | 55 to 278 | passed, all five |
| 74e0f6b | `two-empty` | 31106 | 127 to 177 | **failed:** "a confirmed version is missing". It had been erased by a call that spanned the disaster, which is the old judge's error (change 2 above). `stetlab calls judge` finds no violation in that record |
| 74e0f6b | `restore` | 31108 | 127 to 217 | passed |
| 74e0f6b | `retire` | 31112 | 141 to 285 | **failed,** with only the recovered paragraphs, in 361 readings |
| 58593f5, with the fix for AG2 | `trials`, with its files in memory | 31021 | 57 to 275 | passed. The whole cluster resumed after 2.9 s, and the killed stores after 3.9 s. No loss of one node stalled saving for over 1.7 s |
| 58593f5 | `trials`, only "kill stores", eight times | 31027 | 57 to over 150 | **failed:** 3.8, 4.001 and 3.4 s, and then 4.8 to 5.9 s as the load rose. See 31028 below |
| ae9d340 | `audit-calls CALLS=faults`; `members`; `restore-leavers`; `two-old`; `audit` | 31101 to 31105 | 64 to 177 | passed, all five |
| ae9d340 | `trust-disk`; `restores`, `chaos`, `audit-members` | 31107; 31109 to 31111 | 104 to 285 | passed, all four |
| ff36277 | `audit-browser`, `audit-recovery`, with the seeds that showed AF5 and AF6 | 23102, 23103 | 57 to 197 | passed, both |
| 21ce73a | `audit-operate`, `audit-restore`, `two-empty`, `restore`, `audit-publisher` | 31201 to 31205 | 36 to 197 | passed, all five |
| 21ce73a | `faults`, with its files in memory | 31206 | 36 to 119 | **failed:** no violation in 30,691 calls, but no place for 5 |
| 45fabc8 | `audit-restore`; `audit-recovery`, `audit-browser`; `two-old` | 31301; 23103, 23102; 31303 | 21 to 93 | passed, all four |
| 45fabc8 | `retire` | 31302 | 19 to 40 | **failed,** with only the recovered paragraphs, in 375 readings |

These were only made to find a cause. Those in one row ran side by side. Seeds 31022 to 31026 are of `stetlab chaos --trials --only 'kill cluster'`, at a load of about 90.

| seed | builds | result |
| --: | --- | --- |
| 31001 | 1.0 under `faults`, stopped by hand after 100 s | The times in AG1 |
| 31022 | ed90403; 1.0's nodes | Saving resumed after 3.2 to **5.1** s; after 2.9 to 3.3 s. Six times each |
| 31023 | ed90403; the same without the hold on edits after a start | 3.1 to 3.9 s; 3.7 to 3.9 s. Six each |
| 31024 | ed90403, listening before it dials the store | 3.6 to **4.7** s. Five times |
| 31025 | ed90403; 1.0's nodes | 3.6 to 3.8 s; 2.8 to 2.9 s. Three each |
| 31026 | ed90403; the same, serving only once it has read the revocations | 3.6 to 4.0 s, all within the limit; 2.8 to 3.3 s. Five each |
| 31028 | ae9d340; 1.0's nodes. "Kill stores", at a load of about 160 | **4.0 to 5.1** s; 3.7 to **5.0** s. Four each |

So at that load 1.0 misses the limit after killed stores too. The limit must hold the store's start and a laptop's longest pause, of 2.7 s.
Whether this build is slower there than 1.0 is not known: at a load under 100 it took 3.4 to 4.0 s, and 1.0 was not run beside it.
The stall of 6.7 s that was once seen in a storm of reconnections was not looked for, since the machine was never quiet.

## The fifth audit

Somebody who wrote none of the product repeated the check with new seeds, on 429b4c0 but for the last row. The machine's load was from 50 to 240, on 32 cores.
Files were in memory, and no run was repeated with the same seed. It found TP2 (dead imports each cost the next a turn), and wrong guesses of the checker, TP1 and TP3.

| run | seed | result |
| --- | --: | --- |
| the outside audit: `members`, `restore`, `restore-leavers`, `two-empty`, `trust-disk`, `two-old` | 41000 | passed, all six |
| the outside audit: `retire` | 41000 | **failed:** no violation, but no place for 5 errors |
| `make audit-calls` | 41001 | five runs passed. **Failed:** `faults` and `members`, with no violation but no place for 12 and 4 (an import took 4 s, as in AG1); `retire`, with recovered paragraphs in 28 readings, and no place for 3 |
| `make audit-recovery` | 41002 | **failed:** TP1. The checker guessed a destroyed laptop's lost edits into entries that nobody was sent. Without that, the same record passes |
| `make audit-restore` | 41003 | passed |
| `make audit-operate` | 41004 | **failed:** TP3. In such entries it missed a second cut of one manuscript, and gave another 15 edits that had been pushed minutes before. Each, judged alone with that corrected, breaks no rule. The whole record was not judged with both corrections |
| `make audit-browser`, `audit-members`, `audit`, `audit-publisher` | 41005 to 41008 | passed, all four |
| tales: laptops' faults only; all faults; kills and hail; five stores and long faults; changes of nodes | 41100 to 41102, 41104, 41105 | no violation in about 64,000 calls. In 41102 imports stalled for three minutes after the last fault: TP2 |
| tales, rolling twice from 1.0 and back | 41103 | **failed,** 65 times. All that were traced are answers of 1.0's servers, or documented refusals of files that 1.0 may have imported. Laptops, pins, lists and webhooks held |
| `make audit-calls CALLS='faults members'`, on 1fe6bf9 | 41009 | passed, both |

**Tales** is a checker that is not in the project, and has no planted errors. It repeats each unclear call, and judges imports in all five formats, Word comments, renamed, compared and partly restored versions,
revoked subjects and their links, pins, pages of lists, and a backend that follows webhooks. Its laptops use `Watch`, `Undo` and `EditTree`, with tokens that last 12 s.

## The sixth audit

Somebody who wrote none of the product repeated the check with new seeds, and with files in memory. The Go code is the same in all three commits, and browsers ran the package of b85685b.
Later changes, such as SG1 and SG2, were not audited. The load is the machine's, on 32 cores. No run that reached a verdict lost an acknowledged edit or left replicas that differed.

| commit | run | seed | load | result |
| --- | --- | --: | --: | --- |
| 127bd61 | the outside audit: `faults`, `members` | 42000 | 50 to 400 | **failed,** both: no violation, but no place for 12 and 6 errors (AG1) |
| 127bd61 | the outside audit: `retire` | 42000 | 50 to 400 | **failed:** recovered paragraphs in 324 readings (SV2), and no place for 6 |
| 127bd61 | `audit-restore`; `audit-publisher`; `audit-members` | 42001; 42003; 42005 | 50 to 500 | passed, all three |
| 127bd61 | `audit-recovery` | 42002 | 50 to 225 | **stopped by hand:** the auditor had left Chromium off the `PATH` |
| 127bd61 | `audit-recovery`, with Chromium | 42002 | 225 to 500 | **failed:** UP2. No other rule was broken |
| 127bd61 | `audit-operate` | 42004 | 40 to 500 | **not finished:** no rule was broken, but it was stopped for lack of time after 6 planted errors, all caught |
| b85685b | the outside audit: `restore`, `restore-leavers`, `two-empty`, `two-old` | 42006 | 320 to 500 | passed, all four |
| b85685b | the outside audit: `trust-disk` | 42006 | 320 to 500 | **failed:** "a confirmed version is missing". A call that spanned the disaster had erased it, which is the old judge's error (change 2 above). `stetlab calls judge` finds no violation in that record |
| b85685b | `audit-browser` | 42007 | 40 to 500 | **failed:** UP3. No other rule was broken |
| 127bd61 | `audit-calls` | 42008 | 40 to 500 | six runs passed, `faults` among them. **Failed:** `members`, with no violation but no place for 3; `retire`, with only recovered paragraphs, in 267 readings |
| 127bd61 | tales, with all faults | 42009 | 120 to 430 | no violation in 11,093 calls |
| 127bd61 | `audit` | 42010 | 70 to 430 | passed |
| b85685b | `audit-recovery`, to see whether UP2 needs the load | 42011 | 40 to 120 | passed, in three minutes |
| 4a9f660 | the outside audit: `faults`, once the load had fallen | 42012 | 30 to 120 | **failed:** no violation in 32,795 calls, but no place for 3 |

The `audit…` runs were made by their targets' `stetlab` commands. A run that breaks a rule plants no errors. These are the findings:

- **UP1.** What is left of NB1 was the only known issue with no test that is expected to fail. That was found by reading. It has one now.
- **UP2.** The first cut of one manuscript after the recovery ended after four minutes, and the audit waits 90 s. Later cuts took 0.2 s. The busiest store node had had under 40 s of processor time in all.
  So the likely cause is a long log on a starved machine, but no stacks were taken.
- **UP3.** Before any fault, a tab took 123 s to get through `open` and `saved()`, until another tab that typed into the same manuscript was closed. The laptop kept sending, but that other tab never reported `saved`.
  As in 1.0, `saved()` also waits for other tabs' later edits. That is the likely cause; the record does not say which of the two calls waited.

## The seventh audit

Somebody who wrote none of the product repeated the check on a1cee68, after the sixth audit's fixes, with new seeds and with files in memory.
Three runs at most went at a time, beside CI, and the load was from about 15 to 90 on 32 cores. Neither the product nor a checker was changed.
Every run that was started is here. All finished, none was repeated, and nothing was found.

| commit | command | result |
| --- | --- | --- |
| a1cee68 | `stetlab audit --web web --seed 43000` (`audit-browser`) | passed: 250,630 edits, 5,480 actions in browsers and 228 faults. All 27 planted errors were caught |
| a1cee68 | `stetlab audit --recovery --web web --seed 43001` (`audit-recovery`) | passed: 118,266 edits and 93 faults. All 7 were caught |
| a1cee68 | `stetlab audit --restores 6 --seed 43002` (`audit-restore`) | passed: 2,877 letters and 227 faults. All 6 were caught |
| a1cee68 | `stetlab audit --seed 43003` (`audit`) | passed: 176,566 edits and 124 faults. All 16 were caught |
| a1cee68 | the outside audit: `audit.sh -seed 43004 two-old` | passed |
| a1cee68 | the outside audit: `audit.sh -seed 43005 restore` | passed |
| a1cee68 | `stetlab audit --publisher --seed 43006` (`audit-publisher`) | passed: 1,187 probes |
| a1cee68 | `stetlab chaos --rounds 2 --seed 43007` (`chaos`) | passed: of 698,979 edits none was lost, wrong, doubled or refused |
| a1cee68 | `stetlab audit --operate --seed 43008` (`audit-operate`) | passed: 484,579 edits and 178 faults. All 19 were caught |
| a1cee68 | `stetlab calls standard -seed 43009 faults` | passed: 37,865 calls. All 29 were caught |
| a1cee68 | `stetlab calls standard -seed 43010 restore-leavers` | passed |
| a1cee68 | `stetlab calls standard -seed 43011 two-empty` | passed |

Each has one seed only. `audit-members`, tales, and the calls of `members`, `retire` and `trust-disk` were not run.
UP2 and UP3 did not show, but they first did at a load of up to 500, so these runs do not show that they are gone.

## The eighth audit

Others first ran the outside audit's `faults` on 58fdfd6, with seeds 51001 to 51005, side by side at a load of 55 to 90.
None had a violation, but **all five failed,** since 4 to 6 errors could not be planted ([AG1](bugs/AG1-no-place-to-plant-an-error.md)).

Then somebody who wrote none of the product repeated the check, with new seeds and with files in memory. Up to ten runs went at a time,
and the load is the machine's, on 32 cores. No checker, limit or seed was changed, and no run was repeated. Every run that was started is here.
No verdict shows a broken promise, but **`faults` and `members` did not pass on five seeds, and `audit-recovery` and `audit-operate` reached no verdict.**
Runs of calls were made by `stetlab calls standard`, and the others by their targets' `stetlab` commands.

| commit | run | seed | load | result |
| --- | --- | --: | --: | --- |
| b19867f | `faults` | 52001 to 52003 | 50 to 380 | **failed,** all three: no violation in 10,334, 11,098 and 13,734 calls, but no place for 11, 12 and 9 errors |
| b19867f | `faults` | 52004 | 65 to 190 | **failed:** no violation in 17,405 calls, but no place for 2 |
| b19867f | `faults` | 52005 | 55 to 190 | passed: 27,470 calls |
| b19867f | `members` | 52001 to 52003 | 50 to 380 | **failed,** all three: no violation in 7,725, 9,083 and 13,733 calls, but no place for 7, 6 and 1 |
| b19867f | `members` | 52004, 52005 | 70 to 190 | passed, both: 12,117 and 18,175 calls |
| b19867f | `two-empty`, `two-old`, `trust-disk`, `restore` | 52006 to 52009 | 50 to 380 | passed, all four |
| b19867f | `audit-restore` | 52010 | 50 to 380 | passed: 441 faults. All 6 planted errors were caught |
| b19867f | `audit-recovery` | 52011 | 50 to 380 | **failed:** YP1, three waits of over 90 s. Its checker was stopped by hand at 12 GB, so the other rules were **not judged** |
| b19867f | `audit-members` | 52012 | 50 to 380 | **failed:** "the run had no tagged letters". No other rule was broken by 450,760 edits and 336 faults |
| b19867f | `audit-operate` | 52013 | 55 to over 600 | **not finished:** no wait was in vain, but it was stopped for lack of time before its checker gave a verdict |
| b19867f | `audit-publisher` | 52014 | 150 to 180 | passed: 1,190 probes |
| 9b49848 | `two-old`, `two-empty`, `trust-disk` | 52015 to 52017 | 80 to over 600 | passed, all three |

The fixes between the two commits, some of them in the store's guard, had only the last row. The causes of the failures:

- **No place to plant** is AG1. In both runs of 52001, the median call on a name that is deleted and made again took over 2 s. So there were only nine names with one client,
  and seven of them had a call with no clear answer, which rules a name out. The other records were not read, but the misses fell with the load.
- **No tagged letters.** The run was so slow that the typists typed on for 100 s after their last unique letter, and they themselves deleted all 8,361 that had been tagged.
  So the rule on comments after a fallback was not exercised.
- **YP1.** Before any fault, a tab took 135 s to get through `open` and `saved()`. The record does not say which waited. Unlike in UP3, the other tab was not closed.
  Later, after three adoptions, every laptop of one manuscript stood still for 100 s or more, and then caught up. So the audit killed a leaving laptop before it had left, and in the end
  waited in vain for the tombstones that its pin kept. Started from copies of the disks, that laptop left in 0.1 s, and the service had each of its 91 unsent unique letters once.
  The likely cause is the starved machine, but no stacks were taken, and no earlier build was run beside it.

## The ninth audit

Somebody who wrote none of the product repeated the check on 9b49848, after the last fixes, with new seeds and with files in memory.
All runs began together, each in its own network namespace, so the load was about 400 to 470 on 32 cores for the first minutes.
No checker, limit or seed was changed, and no run was repeated. Every run that was started is here.
No record shows a lost edit or a wrong answer, but **six of the fifteen runs failed**, and `audit-operate` did not finish. The targets were run by their `stetlab` commands.

| run | seed | result |
| --- | --: | --- |
| `audit` | 53000 | passed: 298,517 edits and 149 faults. All 16 planted errors were caught |
| `audit-browser` | 53001 | passed: 412,059 edits, 4,558 actions in browsers and 293 faults. All 27 were caught |
| `audit-recovery` | 53002 | **failed:** no rule was broken by 273,424 edits and 120 faults, but one of 7 planted errors was missed (ZP2) |
| `audit-restore` | 53003 | **failed:** one paste waited over 90 s (ZP1). No other rule was broken by 3,105 letters and 259 faults |
| `audit-members` | 53004 | **failed:** "the run had no tagged letters". No other rule was broken by 399,323 edits and 247 faults |
| `audit-operate` | 53005 | **not finished:** no rule was broken by 742,575 edits and 192 faults, but it was stopped for lack of time after 14 of 19 planted errors, all caught |
| `audit-publisher` | 53006 | passed: 1,173 probes |
| `chaos` | 53007 | passed: of 656,089 edits none was lost, wrong, doubled or refused. Its load ran late, so its timings are invalid |
| `restores` | 53008 | passed: the same, of 504,763 edits |
| `audit-calls`: `faults`, `members` | 53009 | **failed,** both: no violation in 12,136 and 7,362 calls, but no place for 7 and 6 errors |
| `audit-calls`: `two-empty`, `restore-leavers` | 53009 | passed, both |
| the outside audit: `two-old` | 53010 | **failed:** "a confirmed version is missing", 6 times. That is the old judge's error |
| the outside audit: `restore` | 53011 | passed |

The causes of the failures:

- **ZP1, time only.** A lone node is filled with pastes of 1 MiB. One was neither saved nor refused in 90 s. The 66th was refused, as it should be, and all the text arrived once there was room.
  Timed apart at a load of about 50, the 65th paste took 11.5 s, with 11.6 s of the server's processor time. By the code it waits for the cut that weighs the manuscript.
  At 14 times the cores that would be over 90 s, but no stacks were taken in the run. Release 1.0 refuses the 64th at once.
- **ZP2, a gap in the planting.** "An adopted state that lacks its last edits" is planted only in the adoption that was recorded last. Here that was one which three later ones had replaced,
  and no laptop's reading was recorded while it stood. So the error changes nothing that the checker compares. Planted by hand in a copy, with all readings kept, it was missed too.
- **No tagged letters.** As in the eighth audit, the typists themselves deleted all 7,908 that had been tagged, so the rule on comments after a fallback was not exercised in this run.
- **No place to plant** has the signs of [AG1](bugs/AG1-no-place-to-plant-an-error.md): all 13 are errors on names that are deleted and made again. The two records were not read further.
- **The missing version** is change 2 above. A call to erase it began 0.4 s before the disaster and got 204 after it, and the six later lists rightly lack it.
  `stetlab calls judge` finds no violation in that record.

A run that breaks a rule plants no errors. `retire` and `trust-disk` were not run.
