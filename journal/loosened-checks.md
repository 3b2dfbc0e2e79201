# Checks that had been loosened

Somebody who made none of these changes read each against the check before it. The audits and benchmarks were judged by reading alone.

## The last fixes of 1.3

These are all the changes to existing tests and judges from 77e4b0e5 to fe1de094, and two from before.

| check | was the old one wrong? | verdict |
| --- | --- | --- |
| `text/encoding_test.go`, against 1.2 | Yes. It made its samples again with today's author, which rightly writes other edits now. | Strict again. The stored bytes are unchanged, and replaying them is a new check. But nothing compared the decoded edits, whose fields a state need not show. `TestStoredBatchesHoldTheSameEdits` has their hashes, taken from 1.2's generator. |
| the simulator accepts a refused leave | Yes, since [X7](bugs/X7-a-leavers-edits-with-no-archive.md) refuses it. | Narrowed: some backup must have begun. **Still weaker,** as it does not ask whether that backup lacks an edit, and its operator releases the marks in place of making a backup. `client/last_copy_test.go` and `leaveForGood` check both, outside a recovery. The limit on settling is the same. |
| `awaitsBackup`, in the judge of calls | Yes, likewise. | Narrowed: it also excused a cluster that had never begun a backup. It wants no archive, and an edit since the last backup. |
| the load's checker, and `backup/idle_test.go`, leave a book | Yes, likewise. | As strict. They leave only to release a pin, which the refusal does too. |
| leavers in `client` make a backup first | Yes, likewise. | As strict. They still restore the older backup, and expect the same. |
| the audit's probe of a book that is made again | Yes. It wanted the deleted book's saved words in the next. | As strict. It compares the whole text, and the laptop's copy must have both. It has passed on real processes. |
| the audit's glances | | Strict again: each must be exact. |
| a damaged manifest | Yes, since one sound twin is enough. | Strict again. No test removed or emptied both twins; `TestDamageToAManifestAndItsCopyIsNamed` does. |
| `TestOneNodeDoesNotChangeThePlace…` | Yes. It waited for two of three right outcomes. | As strict. The wrong place must still stay empty. |
| thinning of versions, and gathering | Yes, since the bound of 1,000 has gone. | As strict. Padding and more drafts reach the new bounds, and the same versions must stay. |
| a cut's work on versions | Yes. It wanted deletions to go without a version. | Stricter on versions, as all 200 must be there. **Weaker on time:** it bounds only whole-text versions, and a cut spends at least `workOfAWrite` on steps, however short `--erase-within` is. |
| a broken copy | Yes. One with no text now leaves nothing, so its name is free. | Strict again. Another original must get 409 after each write that leaves text. |
| UA4 | In part. It called only one of the importer's two steps. | As strict, with `TestAFileThatAddsTheSameList…`, which fails if the importer leaves the other out. |
| ER8 | Yes. It gave the present text no order, which it always has. | As strict. The same story is a row of `TestRestoringEitherEndOfAMovePutsItBack`. |
| ER22 | No. | Strict again. It had lost the book's cut after the thread's deletion, with which it passes. |
| Yjs imports pass `guess` | Yes. A guess was the default, and could be wrong. | As strict. Three tests demand the refusal, and then the exact text with a schema. |
| `TestAllThatCanBeUndone…` | Yes. An undo now leaves an unseen mark. | Strict again. It allowed any number of those, and now one for each undo. |
| the held key | Yes, in one story: Ben's Backspace rightly erased Ann's words. | Strict again. Ann had come to type only after his paragraph, and now also types before it. |
| the referee of suggestions | Yes, it excused too much. | Stricter. It still cannot tell which wording of a note came back. |
| "typing writes no redundant marks" | Yes. Enter now leaves an unseen mark. | As strict. It counts both kinds exactly. |
| `knownbug.Open` needs three passes | Yes. One chance pass failed CI. | As strict for the product: a fixed bug, or another failure, is still an error. A bug that shows only mostly can now carry this mark. |
| WC5 and QC2 expect a version | For WC5, yes: it mixed two books. For QC2, a repeated discard looks like a new one. | **Weaker,** as the product is: the words are kept, but not in the text. Nothing is kept if the named versions are full, which has a marked test. |
| WC6 lists with a writer's token | Yes. Admins now get every book's versions. | As strict for everybody else. |
| XF2 | Yes. It raced: the old story passed once and failed once. | Both orders are now forced. But the passing one never read the text, which **still has the paragraph twice.** It now demands both writers' words, and `TestUnsentEditsOfAnEarlierRecoveryDoubleNoParagraph` is expected to fail. |
| KN135's co-editor types elsewhere; new sizes or seeds for BB3, BE4, EZ2, HP5, KN138 and LD4 | | As strict. Each old story now passes, unmarked. |
| a dead connection gets ten tries; a partition's log is read once | Yes. Both raced while setting up. | As strict. |
| `answersAfresh`, among the calls that are cut off | | As strict. It excuses only calls that are new to the list. |
| the audit's replay, and `replay`, learn drops and wording | | They follow the format, so they cannot show a wrong rule, as [QV1](bugs/QV1-a-cut-took-back-a-saved-change.md) was. The audit erases no wording. |

These came after, up to d0268bd4, and were only read. Their fixes were not taken out.

| check | verdict |
| --- | --- |
| a guest's withdrawal is no longer refused (GR12) | As strict. The 429 is now demanded when it shares too many. |
| the marked tests of GR12, HP5, QU9, QQ4 and QQ8 | They pass, unmarked. QQ2's wants the note in its old place, and not after its new reference. |
| `TestANoteComesBackAsItsDeleterHadIt` | Two of its lines expect the note without its correction. That is QV4, whose marked test wants the right text, so they must go when it is fixed. |
| a restored store takes over a place with only drafts | Rightly narrower: the drafts must be its own cluster's (RV2). |
| leavers in `backup/old_disks_test.go` may be refused | **A little weaker.** Their pins are released either way, but nothing shows that they ever finish leaving. |

These are the last, up to baa61a9a. Another reader also read GR12's and `old_disks_test.go` again, and agrees with the verdicts above.

| check | was the old one wrong? | verdict |
| --- | --- | --- |
| "a slow disk is not taken for a network that is down" | Yes. It took a slow server for a failure. | Stricter on the cause: no thread may both dial and sync. **A little weaker** on the symptom, since any second dial excuses an empty first text. In the reader's run there was one dial, so that text was checked. |
| "a laptop that has left waits for its own edits…" | Yes, since `open` does not wait for a slow server. | As strict. No text may show, both before the wait and after it. |
| "while its images cannot be read…" swaps in one step | Yes. It raced. | As strict. What its gap could show is now ZF1's test. |
| four typists in an inline node, marked as sometimes failing (X27) | **No.** It found a real loss, in about 1% of histories. | **Weaker:** it passes however many letters go. Two strict tests now stand beside it: four laptops in `replica/inline_test.go`, which fails without `MergeInline`, and three editors of one laptop. Neither holds a real connection, as the failing histories did. [The loss is since fixed](bugs/X27-cut-and-paste-dropped-marks.md), and the test is strict again. |
| a program against a typist in an inline node, marked likewise | No. Its fix was undone. | **Weaker,** as the product is, and X27's row says so. It also passes if the program's change never shows. The tests of `ReviseInline` rightly went with it. |
| words typed in a deleted note, marked again (QQ14) | No. Its fix was undone. | It expects the same texts, but while it is marked, one wrong story hides the others. |
| `replica/inline_test.go` builds its values by hand | It used the function that has gone. | As strict: the same stories, and the same letters demanded. Each letter now has an author of its own, so it has no runs of several letters. |
| a backup that is not listed | | Stricter. Nothing may be left. |

### Do the tests of losses need their fixes?

Each of these lines was taken out or disabled by itself, and its test then failed.

| bug | taken out |
| --- | --- |
| X7 | `hasOnlyCopy`. The test stops at the leave that is not refused; its earlier, marked form showed the loss. |
| WC5, QC2 | `KeepUnmerged` |
| OT14 | reading a manifest's copy |
| KN131 | `keepUpWithLog` |
| KN133 | comparing the streams in `MayContain` |
| OT6 | `awaitsMount` |
| QS6 | `checkListed` |
| QO2 | allowing a highlight that a thread lacks |
| QQ2 | `keepCitedNotes` |
| QV1 | `noteRewording` |
| an image that is pasted after a restart | `LearnWording` |
| QV3 | each of its three parts |
| QP1 | noting the key in the erasing write |
| QP3, QP4 | each repeat's missing commit |
| LD4 | `addSteps` |
| BB3 | the room for over 1,000 versions |
| X27 | refusing an edit that outgrows an inline node |

The tests of QH6, and of X27's top node, were marked as failing before their fixes.

## During the fixes of 1.3

| test | verdict |
| --- | --- |
| a deep mark as a patch and as text | Strict again, in `old-laptops.test.ts`. The client of 1.2 stores the mark, since this one refuses it. |
| the archive's change of place | Strict again, but for the nodes' `probe-…` objects, by which they tell places apart. |
| the player's judge of fallbacks | The old one was wrong: it took two copies of a letter for one ([LS23](bugs/LS23-a-fallbacks-own-mark.md)). Now it excuses only a `recovered` that the replaced letter had and the laptop's lacks. |
| `mixed-tabs.test.ts` | Strict again. Each rejection names its error. |
| `synced.test.ts` | Strict again. Node syncs the log before each write returns. |
| `everythingInWord` | Strict again for imports: the old row has a test of its own. Its tree differs rightly, since a struck row's text is now read as struck. |
| `TestEncryptionHidesNames…` | It keeps the real setting, and no new object may be readable. The product is **still weaker**: plain objects stay for `--erase-within`, where 1.2 removed them at its next tidying. |
| a drill beside an idle cluster | As strict. `TestAMistakenTakeOver…` gives `--take-over`, on real processes. |

## Before 1.2

| commits | check | verdict |
| --- | --- | --- |
| b6519fb3 | slow Go tests run alone | **Still weaker.** The limit is the same, but load made a server miss it. That is KN124. |
| 7242762c, d596023d | slow browser tests and the race detector run alone | The assertions are the same, and load halved a timed link's rate. **Still weaker** in that nothing tests an upload on a starved machine. |
| cafe0393 | no race detector in `e2e` and `chaos` | **Still weaker** for the Go laptops in those tests' own process. It never saw into the nodes. |
| f6736bf1 | zones and repair skip short runs | Zones: as strict, since they run in one thread, and in `make test`. Repair: under the race detector again. |
| be65d0de | the archive's 5 s | **Still weaker.** At 500 ms a request it was [7.3 s behind](archive.md), and nobody has traced that. The promise was narrowed in place of a fix. |
| adeacabf, ecb2d248 | bugs became limits | Strict again. XA5 is fixed, and the other twelve are known issues with marked tests. |
| 089efa9f, d15248db | eight can undo | The judges follow the format, which stored logs need. `TestNineWritersCanUndoOneDeletion` checks what they had hidden, without them. |
| 3118de45 | early cuts close superseded Hides | As strict. Nobody can undo those, and readings must still match. |
| 2972b70e | a lost second book | Strict again, as WC5's marked test. |
| 1c9b438d, 8396e4e3 | a refused store commits | As strict. Only commands whose sums were on the old disks pass. |
| b2b27f10 | a restored store with no voucher | As strict. It must still come to serve, and `TestARestoreThatEndsDuringAHearing…` forces the race at every read. |
| c495a27a, eb0be041 | gaps in a restored log | As strict. A gap may hold only what its own cluster was sent. |
| 7ecc1d75, 06023ef8, 392c6ba6 | five tries for a planted error | **Still weaker,** as a test of the judge: one that caught a fifth would pass. One try was wrong, since some plants are no errors. They should be chosen as in the next row. |
| 24778882 | fewer places to plant | As strict. Those left out were no errors. |
| 4116ac6d, 8024a313 | the archive's pins; a waiting server | As strict. With no archive the server must still fail, and laptops' pins are listed exactly. |
| d2f5a11d | an election's 680 ms | Strict again. Its two seeds pass. Of 100, seed 60 takes 699 ms, with no clock adrift, and that is not traced. |
| 3cb10846 | "others lead for it" | **Still weaker.** It is true of a node that was just paused or slowed, but passes for any. |
| 1c773c56 | a book's rest at the limit | The old test was wrong: it let one writer force cuts without a pause. The wait is FM1's marked test. The check that commenters hurry no cut is back. |
| 411551f0, 9739dcaf, 0846904b, 0e738951 | sizes after more cuts | As strict for a book at rest. Text that can be undone must be kept, so the earlier moment was wrong. |
| 97a0a8cf, 5ec9bdfb, fb62c940 | benchmarks | **Still easier.** They leave out a leaver's long window and a laptop's long log, and `valid` and `busiest_p99_ms` leave out faults. Their figures do not compare with earlier ones. |
| 4de06eb1, 62836ec7 | benchmarks' patience | As strict. They change the setting up and a time-out, and no figure. |
| b0484d57 | Next.js may be installed twice | As strict. The package's own install has one try. |

## After ca55b1ea

The tester of the fixes, who wrote none of these, read them.

| check | verdict |
| --- | --- |
| `TestTheVersionsOfAHugeText…` | The old 50 s was wrong, since the server allows itself more. **Weaker** in time only: four minutes. |
| a site's guard against a hang, in `apitest` | **Weaker:** ten minutes, where it was five. |
| `TestARestoreSetsALongMarkOnce…` | **Weaker:** it no longer runs under the race detector. |
| the slow tests run apart, and fewer at once | The same checks. |
| eight web files wait for the text after `open` | The old tests were wrong, since `open` may give up after 600 ms. **Weaker:** they accept one that gives up too early. |
| `openWhole`, in two files | Likewise, and it forgives any error of a first `open`. |
| `test-node` leaves out five files | They need a browser, and still run in `npm test`. |
| `TestVersionsSurviveKilledNodes`, by another reader | The old test was wrong. The same assertions, but **weaker** faults: at most three rounds of kills, and a held cut may end between them. |
| four typists in an inline node; ZF1; RA2; clearing a site's data | Stricter. |

## After release 1.3

Each was read by somebody who had not written the change.

| check | verdict |
| --- | --- |
| `TestDamageThatAStartDoesNotSeeIsRepaired` | As strict. Its assertions are the same. It only keeps the other nodes from sending a copy of the group, which would mend the damage before anybody had read it. |
| the renewal of a token | A new test, and no old one is changed. |
| the simulator's faults on a Monday stop with all the others | As strict. One that strikes later is never mended, so no system could pass. |
| `TestALostOrRottenManifestCostsNothing`, for two tests of a lost manifest | Stricter: all must be restored, with no leave to skip damage. |
| `TestTheLaterBookOfANameIsKeptForAdmins…`, for one that was expected to fail | **It asks less.** The later book's words must be in a version that only admins see, and no longer in the text. |
| the audits' exports send no `force`, and their calls no needless body | The same expectations. |
| `desk.ts` finds and selects in one step | As strict. |
| `TestTooManyCallsAreRefusedAtOnce…`, once a line had to double before it refuses | **Weaker** at eight times the capacity: it looks from the 20th second, and not the 10th. By the reader's count, late answers now end at 18.5 s and not 9, if callers leave unnoticed, as with large uploads. At twice the capacity it is as before. |
