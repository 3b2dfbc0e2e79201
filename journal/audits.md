# The first eight audits

This is history, up to ef7d407, when Stet still had salvage and stored on NATS. The rows that it cites are those of
`audit/promises.md` at that commit. [The ninth audit](audit-of-recovery.md) follows, and [the known issues](../docs/known-issues.md) have what is open.

With Go laptops, **no edit was lost or doubled, no reading was wrong, and no forgery that was tried got through.**
That audit found one small fault in the product, and gaps in the documents. **In browsers, edits were lost and doubled**:
[the third audit](#the-third-audit-browsers) found six faults there, all since fixed. [promises.md](../audit/promises.md) says what it cannot
see: above all, a missing fsync. [The fourth audit](#the-fourth-audit), at 21fa7d2, passed. [The fifth](#the-fifth-audit-backups-and-restores)
found that text could be doubled after a restore, which is fixed but for single characters and common words.
[The sixth](#the-sixth-audit) found that a little text could be lost after one, for which salvage was rewritten and then [attacked](#an-attack-on-salvage-by-names).
[The seventh](#the-seventh-audit) found that an import which was repeated too early doubled its text, which is fixed.
[The eighth](#the-eighth-audit) found no lost edit in any record, but **`make audit-restore` fails at 5d8c1ea**, as deleted text returns; and a restore can undo a change of format.

## Runs

`make audit SEED=n`, two to four at once on a busy machine of 32 cores. Every run that was finished is here.

| commit | seed | `-rate` | acknowledged edits | 3 or more cuts late | cuts | faults | readings | result |
| --- | --: | --: | --: | --: | --: | --: | --: | --- |
| 30e66be | 1 | 100 | 87,047 | 14,754 | 261 | 68 | 1,483 | **failed**: finding 1 |
| 30e66be | 2 | 100 | 88,595 | 14,594 | 276 | 73 | 1,509 | **failed**: finding 1 |
| b624533, before a rebase | 1 | 100 | 177,922 | 26,163 | 501 | 133 | 2,887 | passed |
| the same | 2 | 100 | 181,712 | 27,753 | 496 | 147 | 2,968 | passed |
| the same | 3 | 100 | 191,185 | 32,423 | 529 | 142 | 3,107 | passed |
| 50b58cf | 4 | 100 | 181,463 | 32,849 | 474 | 138 | 2,942 | passed |
| 50b58cf | 5 | 100 | 182,321 | 32,018 | 450 | 138 | 2,983 | passed |
| 50b58cf | 6 | 500 | 602,443 | 207,868 | 771 | 151 | 3,020 | **failed**: finding 8 |
| ab81357 | 7 | 100 | 173,488 | 29,938 | 444 | 129 | 2,807 | passed |
| ab81357 | 8 | 100 | 184,291 | 29,812 | 469 | 140 | 2,975 | passed |
| ab81357 | 9 | 100 | 197,715 | 31,567 | 526 | 155 | 3,175 | **failed**: finding 8 |
| 3838ede | 10 | 100 | 168,885 | 26,224 | 452 | 140 | 2,788 | passed |
| 3838ede | 11 | 300 | 412,656 | 88,513 | 745 | 145 | 2,623 | passed |

The first two had each fault of the nodes once. Flipped bits were added from seed 7. In every run, deleted text was on the
stores' disks when typing stopped, and none was at `--erase-within`. No run needed the checker's guess at a gap in the
log, so that code is untried.

**The checker can fail.** Each clean record has twelve violations planted in it (eleven before seed 10), and all were
caught. And with the stores' guard switched off by `--trust-disk`, seed 2 really lost saved edits: the checker reported
1,568 entries that differed at one index, with lost edits and wrong readings.

## What was found

| | finding | evidence | audited | status |
| --: | --- | --- | --- | --- |
| 1 | A Cut entry named a member twice when its laptop had two connections: a stale one, or a clone's. It is one cut granted twice, so it cost a byte and no pin | seed 1, `rough2`, index 3305: members 0, 1, 1; 44 times in two runs | 30e66be | fixed in b624533; `TestACutNamesALaptopWithTwoConnectionsOnce` |
| 2 | A batch could not be decoded from formats.md, which did not say that a new pair's replica goes through a second dictionary | the decoder failed on packed segments | 30e66be | document fixed |
| 3 | protocol.md did not say how a writer's id is derived, which an owner enforces, or how ids are encoded | reading | 30e66be | document fixed |
| 4 | guarantees.md left a case out of those that are salvaged and not merged exactly: writing in a manuscript that has been cut, before ever syncing it. Nor did it say that a restore can double or revive text | the laptop `stranger` salvages; integrating.md and operating.md admit both | 30e66be | document fixed |
| 5 | operating.md promised that deleted text leaves the disks, without saying that a link's address on it stays while a laptop is away | formats.md says so | 30e66be | document fixed; the behaviour stands |
| 6 | guarantees.md said that wrong clocks affect only a token's expiry, but a fast one lets a token escape revocation | operating.md says so | 50b58cf | document fixed; the behaviour stands |
| 7 | Misusing `--trust-disk` can do more than lose writes: the store may not become ready again | in the run above two nodes were each awaited for 90 s in vain, one logging "catchup failed" | b624533 | store.md fixed; the behaviour stands |
| 8 | A restored laptop confirms the cut that it already holds, while a newer one is granted. protocol.md did not mention this, and the checker took it for a second grant | seed 6, `rough1`, index 8390; seed 9, index 7106 | 50b58cf, ab81357 | **the checker was wrong**; see below |

On 8: the laptop still has one pin and one unconfirmed grant, so rule 4 holds. The checker now allows that one case, only
where laptops salvage, and a new planted violation shows that confirming a released cut is still caught there (3838ede).
The two runs were not repeated: their records were judged again, and pass. The auditor wrote this change; it is
reviewed [below](#changed-tests).

## What the audit missed

A code review found that a hostile writer could log a Salvage that names another laptop's replica id, and so make that
laptop drop its unsent edits; [the review](review.md) has its status. The audit's probes forged only ordinary
pushes. The second audit added row 23.

# The second audit

By somebody who wrote neither Stet, nor the first audit, nor the tests below. It added row 23 to the promises, and the last
eleven rows of those that are not checked. With the check of a claim's proof taken out of `protocol/proof.go`, the new
probe's victim loses its edit.

## Runs after the last fixes

**All passed at the first try: nothing was lost, wrong, doubled or refused.** The three audits at 4d9706a and `make chaos`
ran side by side on one machine of 32 cores, and `make trials` after them, with a load average falling from 31 to 13.

| commit | `make audit SEED=` | acknowledged edits | 3 or more cuts late | cuts | faults | readings | result |
| --- | --: | --: | --: | --: | --: | --: | --- |
| 8d4671c, before the last fixes | 1 | 161,706 | 25,340 | 477 | 130 | 2,616 | passed |
| 4d9706a | 12 | 190,646 | 31,034 | 535 | 147 | 3,040 | passed |
| 4d9706a | 13 | 162,608 | 27,811 | 444 | 131 | 2,641 | passed |
| 4d9706a | 14 | 179,593 | 28,897 | 509 | 137 | 2,881 | passed |

| at 4d9706a | faults | edits, and those of `stet load` | cuts | longest stall | result |
| --- | --: | --: | --: | --- | --- |
| `make chaos SEED=12 CHAOS='--rounds 1'` | 31 | 347,549 and 179,787 | 6,298 | 9,985 ms, when all stores were dead for 4.9 s; no limit | passed |
| `make trials SEED=12` | 17 | 311,431 and 155,835 | 5,592 | a server 1,325 ms of 2,000; the leader 1,227 of 3,000; a follower 372 | passed |

Four edits that were not yet acknowledged died with their laptops in `make chaos`, as they may. These runs had 3,000 edits/s
or fewer and no power cut, so they do not repeat [those on separate machines](results/faults.md), which are of older commits.

## Changed tests

| change | as strict as before? | how that is known |
| --- | --- | --- |
| 3838ede: the checker lets a laptop confirm the cut that it holds | **No; it is now.** The old checker was wrong, but the exception covered any laptop on two manuscripts, even a retired one. Now the pin must not have been released, and the writer must log nothing else before a Salvage, as protocol.md says | Seed 9's record fails before 3838ede, at index 7106, and passes since. With the Salvage at 7107 turned into plain edits, 3838ede still passed it; now it fails |
| ee4665b: `TestAGapMakesALaptopIntroduceItselfAgain` stands in for the story `stale-hello-after-parting` | **No; it is now.** It covered only a laptop that follows the log, not one that only pushes | With the second hello taken out for that case, it passed. The new `TestAGapMakesALeavingLaptopIntroduceItselfAgain` fails |
| 8795a47: `TestDamage`, `TestTwoDamaged`, `TestDamageDuringSweep` | Stricter: it only adds checks. A damaged node that is silent for 300 ms passes its reading alone, but must be right once repaired | reading; they pass |
| 8795a47: `stet-chaos` counts a stall that meets a fault, and one that never ends | Stricter: a stall can only grow, and the limits are the same | reading; its tests pass |
| 8795a47: `stet load` lasts as long as the faults | Stricter: it has started before the first and stops after the last, with the same rate, seed and checks | reading |
| 8795a47: the relay's test waits until the relay is ready | As strict: it still demands readiness and that nothing is saved. It no longer demands readiness within 2 s, which was about speed | reading |
| cfe2197, cafbe87: `hostile_test.go` counts bytes, not code points, and its server erases sooner | As strict or more: the bound of 2 MiB now counts more | With the bound taken out of `queuePart`, it fails 3 times of 3 |
| 491bd00: in the player's `checkMoves`, a moved letter must be back after the step | Stricter: it was by the end, and a restore or rollback excused it | reading |
| 491bd00: in the simulator's `checkSilentSalvage`, a silent salvage must change nothing | Stricter: any used to be forgiven. It is now judged sooner, and must match a reading that the log has had. That may be any earlier one, so a dropped edit that only undid another could pass, as before | reading |
| 2d0d5dc, 02502c2, fb945f3: the simulator's `-rollbacks` flag and more seeds | Only additions. Without the flag, the same seeds meet the same disasters | reading |
| d3256a9: the browser's test of an offline laptop | Stricter: the count of tombstones is still exact, and again includes text typed in the pinned window. The snapshots must now shrink, and no assertion is gone | reading; not run here |

The forms of the fault tests that were [replaced before their first commit](faults.md) could not be compared.

# The third audit: browsers

By somebody who wrote none of the above. The tabs and their checker were written from the documents and the package's
types; the package's code was read only once the first findings were recorded. This auditor also wrote the fixes.

## Runs

`make audit-browser SEED=n`, on a machine of 32 cores whose load average was between 17 and 430. Every run is here.

| commit | seed | Go laptops' edits | tabs' actions | cuts | faults | tabs' readings | result |
| --- | --: | --: | --: | --: | --: | --: | --- |
| dfebb3e, before a rebase | 21 | 186,974 | 9,872 | 638 | 221 | 631 | **failed**: findings 9 to 13. A probe's bad pattern stopped the checker, so the record was judged without the package's probes |
| with most of bcdedad | 21 | 186,942 | 9,345 | 633 | 222 | 580 | **failed**: finding 15. Judged again with the new rule, it breaks none |
| a4b172a, before a rebase | 22 | 195,464 | 10,434 | 681 | 237 | 657 | **failed**: the false claim's bytes were out of date since a060463 |
| e2a0ad4 | 22 | 178,069 | 9,503 | 601 | 225 | 595 | **failed**: finding 16 |
| e2a0ad4 | 23 | 221,678 | 9,581 | 689 | 262 | 613 | **failed**: `page/disk.js` itself failed a write as its tab closed, which raised an alarm |
| 9ba811e | 22 | 183,436 | 9,671 | 642 | 223 | 585 | passed |
| bae94e0 | 23 | 207,979 | 11,092 | 691 | 250 | 717 | passed |
| da97d70 | 24 | 227,479 | 10,124 | 754 | 278 | 616 | passed |
| b57c1c0, before a rebase | 31 | 208,155 | 10,873 | 704 | 243 | 713 | passed |
| a6a20ae | 31 | 208,594 | 9,374 | 728 | 248 | 626 | passed |

`make audit SEED=25` crashed at bae94e0, in the audit's own reading of `/proc/net/tcp`. With that mended it passed at
da97d70: 208,969 edits, 544 cuts and 148 faults.

**The new checks can fail.** They found the faults below. Each clean record has eleven more violations planted in it, and
all were caught in the three runs that passed. (One plant was not caught at first, as it chose a tab that was never told
"saved"; it now chooses another.) And with a worker that acknowledges just before it commits, seed 24 reported 2,816
violations of `lost` and 165 of `durable`.

## What was found

| | finding | evidence | status |
| --: | --- | --- | --- |
| 9 | A Tiptap editor was empty until a microtask had run. An edit made before then was dropped, while the status said saved | seed 21, run 1021, action 1 | fixed in bcdedad. With ProseMirror alone, call `load(view)` |
| 10 | **When the engine's tab closed, the other tabs could double characters, a co-editor's too, and delete some unasked**, since their edits were carried across by comparing texts | seed 21: six doubled and one deleted. Two tabs that changed "colour" got "ColouringColordiscolouring" | fixed in bcdedad; [how](browser-client.md#when-the-engines-tab-closes). Two rare cases were made exact later; [one](../docs/guarantees.md#restores-and-the-fallback) is salvaged with a notice. `web/test` provokes them, and the audit does not |
| 11 | `list()` said that no edit waits in a manuscript that it had not yet read | probe | fixed in bcdedad: `waiting` is missing until it is known |
| 12 | `leave()` fails while the manuscript is open, which no document said | probe | document fixed |
| 13 | A tab with an unacknowledged edit heard that the disk was failing only once it worked again | seed 21, run 1008 | fixed in bcdedad; the audit now waits for the alarm |
| 14 | The salvage of a manuscript that no page had open was never announced | reading the code; now a probe | fixed in bcdedad. The notice is not kept across a restart, though the copy is |
| 15 | The rule of 5fa0017 fails an honest laptop | seed 21, `rough1`, index 6974 | **the checker was wrong**; see below |
| 16 | **A tab that heard of an engine before it held its own lock was taken for dead.** It stayed at `writing` until the next engine came, which then lost an acknowledged deletion | seed 22, run 1045, action 17 | fixed in 9ba811e |

Each fault has a test in `web/test` that fails on the code before its fix. Three probes were first written too narrowly:
they now close before leaving, let `waiting` be missing, and allow the space that a salvage puts between words.

## A second reading of 5fa0017

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| The held cut may be confirmed again only before a Salvage, and not once released | **No.** A restored laptop with nothing to remake confirms it, and logs no Salvage | **Yes**: it only adds conditions | Finding 15. Of the stories in `check_test.go`, three bad ones pass before 5fa0017 and fail with it |
| `TestAGapMakesALeavingLaptopIntroduceItselfAgain` | **Yes** | **Yes**: it is an addition, and demands that a gap happened | Without the second hello it fails and its sibling passes; without the second ask, the other way round |

Both before and after 5fa0017, the checker let a retired laptop go on editing, or confirm the grant that its retirement
had released. a4b172a forbids both. It also allows the case of finding 15, only if that very cut was granted anew since the
laptop last confirmed, and that run of the laptop had announced a salvage with no edits. `TestGrants` has a story for
each condition.

## A second reading of the checks changed since 28889c4

By somebody who wrote none of them. "Caught" means that the code was broken in that way, and the test failed.

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| `grants`, `salvagedNothing` | Yes | It admits the one honest case, and forbids two more bad ones | Dropping the new grant, the notice or the release: caught. Dropping the notice's time or its emptiness: **not caught**, until `TestGrants` got three more stories |
| `page/disk.js` | Yes | Yes: a stale answer can only raise a false alarm, and `coverage` demands reported writes and alarms | reading |
| The false claim's bytes; `wire.go` | Yes: seven numbers to a stretch, proof 0 | Yes: the claim must still be logged, and now has the victim's true stamp | compared with `writeStretches`; the old bytes failed the probe |
| `internal/backup`: returns after a restore | Yes | Stricter: the same histories and checks, and bounds on revived words | Ignoring `Seen`: caught. But its words are unique; [repeated ones are sometimes lost](backup.md#words-that-repeat-end-to-end) |
| `protocol/hostile_test.go` | Yes | Yes: additions, and a renamed literal | Believing a belied claim: caught |
| `Trim` in the conformance test | Yes | Stricter | Ignoring the record relied on: caught. Keeping beyond it: **not caught**, and the simulator's store allowed it. Both repaired |
| The simulator's dense mode | Yes | Yes | The traces of seeds 1 to 24 are the same, byte for byte, before and after 05ae9b4 |
| The simulator's seeds that once failed | Yes | **No**: later changes of timing moved their histories | Ignoring all notes: **not caught** by them, though two stories and 6 of 1,500 dense seeds catch it. Three of those are added |
| `TestLaws`: a copy's order now stands | Yes | **No**: it asks only for the same letters in any order | Leaving text out: caught. One copy standing for two passages: **not caught**, until `TestOneCopyDoesNotStandForTwoPassages` |
| `TestRestoreGoesByOriginsWhereTheOrderDiffers` | Yes | Yes: it demands an exact patch, now the empty one | reading |
| The story `salvage-after-clone` | Yes | Yes: the counts now include notes, and are still exact | reading |
| `internal/load`, `internal/fleet`, `text`'s random histories | Yes | Yes: the same draws unless the new options are set, and an unreadable summary still fails the verdict. A laptop that stocks a stored manuscript now waits for its saves before it leaves | reading |
| `bench/fleet.sh` | Yes | Stricter: a fault reaches every process of a host's session, not only its first group | reading |

## A second reading of the checks changed since a21731e

By somebody who wrote none of them, nor the code that they check. The three tests that this reading added are its own.

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| The simulator's laptops do a cut's work later | Yes | Yes: the delays have their own random stream, and any alarm still fails a seed. Cuts without a delay are now left to `internal/player` and `text` | Forgetting the edits logged during a cut: caught |
| `Trim` in the simulator's store and the conformance test | Yes: the real stores' rule | Stricter | Keeping beyond the record relied on: caught |
| The simulator's new seeds; `TestWhatTheStoreForgetsOfACutIsDoneAgain` | Yes | Additions | Each of the three repairs of d62f9cc taken out: caught |
| `text`'s random histories, with unfinished cuts | Yes | Yes: the old ones run as before, and half as many again are added | Changing a frozen leaf, losing a split leaf's origin, forgetting an edit: caught. Freeing formats in frozen leaves: **not caught**, until `TestFormatsAreFreedDuringACut` |
| `TestAWrongDigestIsNoticedHoweverTheCutEnds` | **No**: it asked for the reload, but not the alarm | Now stricter | With that added it failed for a restart, **a fault in the product**, fixed in 30c53c2 |
| `TestNoAskOutlivesALeave` | Yes | An addition | Trusting a repeated Leave, or not leaving again: caught. A first Leave that does not outdate an ask: **not caught**, until `TestAnAskThatALeaveOvertakesGetsNoPin` |
| The store's tests, after waves | Yes | Unchanged, but for one addition | Reads without a barrier: caught by `TestOldDisk`, but **not under `-short`** until `TestEveryNodeReadsWhatAnotherHasJustAppended` |
| `TestGroupCommit`, `TestFindMessage`, `TestHurry`, `TestAnAnnouncerThatReachesOneNodeIsHeardByAll` | Yes | Additions. `TestHurry` skips on kernels before 6.15 | reading |
| `TestGrants` | Yes: each new story breaks one condition of a good one | Stricter | reading |
| `TestLaws`, with `TestOneCopyDoesNotStandForTwoPassages` | Yes | **No**, as the table above says: the order of mine is not asked for where a salvage chose one. Every letter still is, and it now demands all of theirs, in order | reading |
| `internal/backup/salvage_test.go` | Yes | Yes: the same draws and checks unless `prose` is set | reading |
| `TestProseAheadOfTheBackup` | Yes, as a measure | An addition. With lost cuts it **allows** 1 word in 3,000 to be missing, and 4 more; otherwise none. It counts words, so a doubled one can hide a lost one | reading |
| `seen_stayed` | Yes | Yes: a subset of `seen_live`; no other figure or verdict changed. It leaves out the slowest waits by design, so it cannot stand in for `seen` | reading |
| cadff5f: 1,000 laptops to a database beside the peer | Fair: Stet's laptops still sync before they send, the peer's have no disk, and waits still start when a keystroke is due | Easier on Stet than before, as the results say, so the ratios before and after cannot be compared. The gate and checks are the same | reading; the timer slack that only Stet gets is now stated too |

# The fourth audit

By somebody who wrote none of the above, after the last change to the code. It listed the promises afresh from the
documents, and added the last thirteen rows of those that are not checked. It added no check.

## Runs at 21fa7d2

**Each was run once, and passed: nothing was lost, wrong, doubled or refused.** The first three ran side by side on 32
cores, with a load average of up to 80. `make trials` ran afterwards, at 6 to 9.

| run | edits | cuts | faults | readings | also |
| --- | --: | --: | --: | --: | --- |
| `make audit SEED=41` | 162,736 | 442 | 145 | 2,637 | 26,261 edits were 3 or more cuts late; all 12 planted violations were caught |
| `make audit-browser SEED=42` | 207,856, and 10,372 actions in tabs | 689 | 240 | 3,534, and 674 in tabs | all 23 were caught. Salvages kept 16 deleted characters, as they may |
| `make chaos` | 683,357, and 347,543 of `stet load` | 14,706 | 62 | 10,847 | 8 edits that were not yet acknowledged died with their laptops, as they may |
| `make trials` | 306,104, and 153,408 of `stet load` | 5,405 | 17 | 5,348 | longest stalls: a server 1,399 ms of 2,000; the leader 1,158 of 3,000; a follower 284 |

`make chaos` sets no limit on stalls, and some of its were longer than the [targets](../docs/guarantees.md) for a calm cluster.
**A muted server stalled saving for 2,688 ms**, while the machine was overloaded; two more faults had [followed at once](faults.md#three-delays-that-had-no-explanation). A drained one
shows 2,966 ms, but that began 1.4 s after the whole cluster had been restarted. After outages of 1.9 s and 1.2 s, saving
took 4.2 s and up to 6.2 s more, where "about 3 s" is promised; in both, the next fault had begun. The longest stall was 9,708 ms.
The causes were [found later](faults.md#coming-back).

None of these runs cuts the power or restores a backup.

| | finding | status |
| --: | --- | --- |
| 17 | guarantees.md called the 7 untidy seeds "not fixed", which d62f9cc had done | document fixed |
| 18 | Seed 53783 now passes without `lateGhost`, since later changes moved its history | it stands; `TestALostLeaveIsMadeUpForByRetiring` still fails without it |

## A second reading of the checks changed since 30c53c2

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| 14f6ac9: `lateGhost` in the simulator | Yes: a pin that a rollback brings back cannot be told from a laptop that is away, and operating.md now says to retire it | **Not quite.** No deadline moved, and it is unchanged unless a rollback is noticed late. But then it retires any ownerless pin that has appeared since the first look, in any manuscript, and not only one whose Leave was lost | At 14f6ac9, seed 53783 fails without it. It was never reached in the rollback seeds among 700,001 to 718,000, which pass. A Leave that releases nothing: caught, by seeds with no disaster |
| fcda773: `lateGhost`, narrowed | Yes: it retires a pin only if no laptop uses it, the ledger had that member as gone at the first look, and that manuscript's log no longer has the position it had then | **Yes, but for one narrow case.** No deadline moved, and other manuscripts and members are no longer excused. It checks that the log went back, not that it went back past the release: if the release survived, and a bug then granted the same member a pin again, that pin would be retired too | `TestALostLeaveIsMadeUpForByRetiring` passes, and fails without the call ("7 tombstones and 0 roots, with cuts [4 5] kept"); `TestSeedsThatOnceFailed` passes. The narrow case is from reading, and was not reproduced |
| 65fae43: the test of input methods | Yes: the old one looked for words that the composition could already have split | Stricter: the co-editor still types during the composition, now also after it has seen it, and the final text is still exact | reading; it passed 3 times of 3 |
| b0fe1e2: `TestProseAheadOfTheBackup` | Yes. Its links tag words, and alignment does not read formats | Stricter: no word may be missing, and one that two laptops delete counts once. As before, an extra word can hide a lost one, extras have no bound, and after the first return two deletions of one word count twice | With `-seeds 20` on the code of 87b057d, it finds 9 missing and the old test 8; on 21fa7d2, neither finds any. Seeds 7,000 to 7,099, new: 0 missing and 856 extra, of 371,133 |
| b0fe1e2: `salvage_test.go` | Yes | Yes: the same draws and checks unless `prose` is set | reading |
| `delta/veil_test.go`; the story `salvage-of-words-that-others-typed-too` | Yes | Additions | reading |
| 30c53c2: `TestAWrongDigestIsNoticedHoweverTheCutEnds` | Yes | Stricter: it demands the alarm, and a disk that opens | Without the alarm at a restart: caught |
| `TestAnAskThatALeaveOvertakesGetsNoPin` | Yes | An addition | A Leave that outdates no ask: caught |
| `TestFormatsAreFreedDuringACut` | Yes | An addition | Renumbering in frozen leaves: caught |
| `TestEveryNodeReadsWhatAnotherHasJustAppended` | Yes | An addition | Reads without a barrier: caught |
| `TestGroupCommit`, `TestFindMessage`, `TestHurry` | Yes | Additions | reading; they pass, and `TestHurry` was not skipped |
| 0c2d813: the tests of tabs move | Yes | The same: only imports, exports and comments differ, and `npm test` takes the new file | the lines removed were compared with those added |

# The fifth audit: backups and restores

By somebody who wrote none of the above. It added rows 37 to 49 of the [promises](../audit/promises.md), from the documents. The
salvage's code was read only once finding 19 was recorded. This auditor also wrote its fix.

**No edit was lost, no backup was wrong, and nothing that was tried got past the security.**

## Runs

On a machine of 32 cores with a load average of up to 160. Every run is here, but for four with logging added to find
the cause of 19. All but the last two were before a rebase.

| commit | run | acknowledged | faults | salvages | result |
| --- | --- | --: | --: | --: | --- |
| 9bec236 | `-restores 3`, seed 1 | 3,445 letters | 113 | 89 | passed |
| 9bec236 | `make audit-restore SEED=2` | 3,543 letters | 231 | 171 | **failed**: finding 19; 177 letters were doubled |
| 21d9be3 | `SEED=2` | 3,513 letters | 234 | 162 | **failed**: finding 20; 27 were |
| 21d9be3 | `SEED=3` | 3,518 letters | 234 | 168 | passed |
| c1e371d | `SEED=6` | 3,316 letters | 215 | 172 | passed |
| 9bec236 | `make audit-operate SEED=1` | | | | stopped: the shell hung up on a paused laptop. Two probes were wrong, too: they wanted a refusal for too much presence, which is only dropped, and took the first notice for the salvage's |
| 9bec236 | `SEED=2` | | | | stopped: the audit cut off a laptop that was to leave before it had ever synced |
| e569695 | `SEED=2` | 281,816 edits | 182 | 10 | no rule was broken, but one plant was not caught: it chose a manuscript's last cut, where it breaks none. It now avoids that manuscript |
| 4d57d0d | `SEED=5` | 272,908 edits | 160 | 10 | passed, with 20 backups |
| c1e371d | `make audit-browser SEED=7` | 205,644 edits, and 6,635 actions | 222 | 10 | passed |
| c1e371d | `make audit-operate SEED=8` | 285,263 edits | 154 | 10 | passed, with 22 backups |
| c1e371d | `make audit-restore SEED=9` | 3,653 letters | 212 | 169 | passed |

The letters are the unique ones that had to be in the final text. Of those that were deleted, at most 0.3% returned once
19 was fixed. A backup nearly always waited out the faults that it met.

## What was found

| | finding | evidence | status |
| --: | --- | --- | --- |
| 19 | **After a restore, a laptop could bring back again what another just had.** Its own salvage made the ledger forget the oldest of its 8 writers. If an earlier salvage had claimed that writer, the laptop took the claim for a false one, and doubted all claims. Text was doubled, and deleted text returned | seed 2: `rough2` at 10935 and `rough1` at 15378 added 517 and 452 characters | fixed in 21d9be3; `TestAForgottenWriterBeliesNoClaim` fails without it |
| 20 | One salvage alone can double a few characters that the backup has, if the text on both sides was rewritten. Nor did any document say that Chinese and Japanese have no "rare words" | seed 2 at 21d9be3: 27 letters, in scraps of up to 6 characters; none in the three later runs | fixed in efe3297, [as told below](#after-finding-20); `TestRestoresOfTextThatIsRewritten` fails without it |
| 21 | **The checker was wrong**: it took a snapshot at an index that nobody was sent for a cut, though newcomers may be lent one of the present | on the record of `-operate`, seed 2, it reports 35 wrong readings and 40 wrong grants in `crowd` | fixed in e569695: that is a cut only if a Seal names it. No rule changed |

**The check on doubling was loosened after it had failed, and is now strict again.** It first failed on any three unique
characters and their space that were there twice. In 4d57d0d it failed only on a doubled passage of 16, or on a salvage that
claims no history, and the documents were widened to match. So the runs above at 4d57d0d and c1e371d were judged by that.
Since d85013a all three rules apply.

## After finding 20

By somebody else, who wrote the fix and its tests. Its record was gone, so a [deterministic test](backup.md#scraps-that-were-doubled)
types as the audit does. That doubled a word in 34 of 3,000 histories before the fix, and in none after. It also found these:

| | finding | evidence | status |
| --: | --- | --- | --- |
| 25 | **A salvage could lose a Han character**, if an earlier one had deleted it and added a copy. Words of an alphabet were guarded against that | seed 196 of `-run RestoresOf/scraps` | fixed in efe3297; `TestRestoreKeepsACopyOfADeletedWord` fails without it |
| 26 | **Common characters do go missing**, which the documents allowed but no test had shown lately | 17 of 1.6 million in made-up Chinese, before the fix and after; 8 of 7.9 million in the audit's kind of text | fixed by [salvage by name](salvage-by-name.md); `TestRestoresThatOnceLostACharacter` has those seeds |

Every run of `make audit-restore` under the strict check is here. It passed three times before the fix, so these say less than the test.

| commit | seed | acknowledged letters | faults | salvages | doubled letters | result |
| --- | --: | --: | --: | --: | --: | --- |
| d85013a, with logging added | 2 | 3,596 | 220 | 168 | 0 | passed |
| the same | 21 | 3,617 | 215 | 174 | 0 | passed |
| the same | 22 | 3,465 | 217 | 174 | 0 | passed |
| efe3297 | 2 | 3,331 | 217 | 164 | 0 | passed |
| efe3297 | 31 | 3,652 | 199 | 171 | 0 | passed |
| efe3297 | 32 | 3,599 | 216 | 172 | 0 | passed |

## The new checks can fail

Nine more violations are planted in clean records. And two builds were broken on purpose, each in several ways at once:

| broken | caught by |
| --- | --- |
| A salvage ignores the lost log, and tells nobody | `lost` 1,295 times, `exact` 20 |
| A backup leaves out the end of a log | `backup` |
| A failed write is acknowledged; a salvage's copy is not stored | `durable`; `copy`, and a probe |
| Leaving neither waits nor releases the pin | `refused`, and the probes of imported manuscripts |
| A server starts on an unfinished restore | a probe. The restore then failed, so a second fault in it, dropping revocations, was not tried alone |
| Nodes take any certificate; a revocation reaches only one link further; one change is not logged; `/metrics` has a name | a probe each |
| The limits on channels, on presence and on the wait for a token are raised | a probe each |
| A failed backup leaves its file | **nothing**, as none failed. A probe now sends `stet backup` a damaged stream. Tried by hand, that leaves a file with this fault and none without |

# A second reading of the changes since de8179b

By somebody who wrote none of them. It found no lost edit and no wrong reading. The tests marked *new* are its own.

| | finding | status |
| --: | --- | --- |
| 22 | **With the 5 s dials of f36fb73, a server that was short of cores for TLS connected almost nobody** | [fixed](faults.md#a-crowd-of-handshakes) for a server that ends TLS itself |
| 23 | Marks held back in a `Batch` were never tried with invalid edits or several pins in the default tests | every random history of `text` now is: 12,000 new ones give the same bytes, digests and verdicts |
| 24 | No test had a false claim to a laptop's earlier writers: 21d9be3 could have stopped at the newest unnoticed | *new* `TestAFalseClaimKeepsNoEarlierWritersEditOut`. 21d9be3 is sound: no word is lost or doubled in 3,000 such histories |

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| 7428bf8: `lateGhost` | Yes | Stricter: one more condition, which closes the narrow case above | reading; its story fails without it |
| 0087d49: the tests of `delta.Merge` | Yes | **Not quite**: one also checked code that `Restore` uses, for words kept once and formats. No function lost coverage | It is back, calling that, as `TestRestoreKeepsEveryWordOnce` |
| 68bedc9: ports | Yes | Yes: no deadline or assertion moved. The web tests' server now restarts on a new port, behind the same proxy | reading |
| e569695: a snapshot is of a cut only if sealed | Yes | Yes: a cut that it misses would show as wrong readings | reading |
| 71ad458: the connection without a token | Yes | Stricter in demanding a refusal, looser in taking any code; a ping before the token is no longer tried | reading |
| 4d57d0d: a plant avoids `crowd`; backups are compared by length first | Yes | Yes: the length can only fail a backup | reading |
| 4d57d0d: doubling after a restore | It matches the documents **as c1e371d widened them**. Before that they allowed short passages only where two salvages met, so finding 20 broke a promise, and the promise gave way | **No.** Any number of doubled scraps under 16 characters passed. The new rule on salvages catches 19, but not doubling from another cause | reading |
| d85013a: a doubled word fails again | Yes | Yes: the first check is back as it was, beside both newer rules, and has a plant | reading |

## The simulator's pinned seeds

Each fix was taken out in turn. **No seed in this table still meets the bug that it was pinned for**, and none did at de8179b either.
Dense seeds 70 and 403 met the notes' then; 161 does now. All five planted bugs are still caught, within 14 seeds.

| seeds | the direct test that fails without the fix |
| --- | --- |
| 4, 27, 63 | `TestALaptopThatLeavesDuringACutIsToldThatItHasLeft` |
| 439, 971, 322, 4871, 2278; 10091 | `TestAnIdleOwnerNoticesThatItIsFenced`; `TestAnIdleFileThatGoesBackIsNoticed` |
| 632, 1952; 7641 | `TestATwinsEchoIsNotTakenForTheLaptopsOwn`; `TestManyRestartsAwayCauseNoSalvage` |
| 5084 | *new* `TestARepeatedHelloOrAskLeavesALaptopFollowing` |
| 37378 and the six with it; 25211 | `TestRestoreFindsOneWordBesideALongPaste`; `TestASalvageKeepsItsPastThroughARestart` |
| 54215, 91546, 41446, 56374, 99970 | the stories `salvage-in-two-orders` and `salvage-of-a-copy-of-copies` |
| 73654, 39538 | `TestLaptopsFarAheadOfTheBackupBringBackEveryWordOnce` |
| 31487 | the *new* story `salvage-overtaken-keeps-its-base` |
| 61354; 44036 | *new* `TestALostSalvageThatComparedTextsIsInDoubt`; `TestATrueClaimIsBelieved` |
| 35901; 90912 | `TestALaptopThatAsksAfterLeavingLeavesAgain`; `TestNoAskOutlivesALeave` |
| 9930; 53783 | `TestALaptopSendsNothingThatAnEarlierRunLeftUnsynced`; `TestALostLeaveIsMadeUpForByRetiring` |

The early salvage seeds, 30 to 15464, and most of the dense ones have no one fix to take out, and were not judged.

# The sixth audit

By somebody who wrote none of the above. It listed the promises afresh, and added the last ten rows of those that are not
checked. It was also the second reader of a96cf81, efe3297 and 864784e. This auditor wrote the fixes of 27 and 29.

## What was found

**A salvage after a restore could lose text in ways that no run of the audit shows.** Nothing was found wrong with an exact merge.

| | finding | evidence | status |
| --: | --- | --- | --- |
| 27 | **A salvage could delete half of a word**, if its laptop had typed a sign inside the word and somebody else had typed just before it. What was hidden in each text matched. So **`make histories` was failing**, and had been at 21fa7d2 too: `make test` plays only the first 300 disasters | seeds 2266, 12152 and 12995 of `-run RandomDisasters`; 2,760 of 60,000 short texts made to provoke it | fixed in c929b90; `TestRestoreKeepsBothHalvesOfAWordThatANewSignSplits` fails without it. Of those texts, 8 still lost letters, where both sides had changed one word; none does since 1f69b07 |
| 28 | **Two different Chinese passages at one place lost the words that they shared**, and were interleaved, if the laptop had no pin on the restored cluster and both sides had been cut. efe3297 made that four times as common | 117 of 10,774 characters, and 26 before efe3297 | fixed: `stet restore` keeps the backup's names, and `TestTwoPassagesAtOnePlaceSurviveARestore` demands both passages whole. After a store has gone back unawares, what both start or end with can still be kept once |
| 29 | A laptop that was restored from a backup raised a false alarm if it heard an answer from before. Nothing was lost, and a real connection does not outlive its process | seed 42172 of `-run RandomDisasters`, also at 21fa7d2 | fixed in 926e68c; the story `stale-answer-after-restore` fails without it |
| 30 | A stranger can use up a server's TLS handshakes, more cheaply than before a96cf81. Laptops dial again, so they are delayed; a command or a page's load is refused | one core, RSA-2048, with 500, 1,000 and 3,000 replayed hellos a second: 49, 23 and 7 of 100 honest dials got in. Before: 100, 100 and 0 | [fixed](faults.md#a-flood-of-hellos): 100, 100 and 100, from another address or the same (`TestReplayedHellosLeaveHandshakesForTheirOwnAddress`, `TestAFloodOfHellosKeepsNobodyElseOut`). **Not** for hellos that all differ and come from the honest dials' own address: 58, 34 and 5; operating.md says so |
| 31 | Since 864784e an import refuses some HTML whose tags are all closed. It changes nothing, but the advice is wrong | 3,000 paragraphs, each within one of 30 different `<font>` tags; 1,000 pass. So do 10,000 in the style of Word or Google Docs | [fixed](review.md#closed-tags-that-were-refused); `TestLongPagesWhoseTagsAreClosedAreRead` fails without it |
| 32 | A salvage deleted a letter that it took for a word of its own, after two rollbacks under the `off` policy | seed 96029 of `-run RandomDisasters` | fixed in 1f69b07; the story `salvage-after-two-rollbacks` is that seed shrunk, and fails at c929b90 |

Catching up in a `Batch` is sound: with every mark held back, 8,000 random histories, 600 simulated seeds and the tests of
`protocol` and `client` pass. `Doc.Pieces` never weighed less than the Delta, in the random histories of `text`.

## Runs

Each was run once. The machine of 32 cores had a load average of up to about 55. The disasters are those of `make histories`, changed only
to go on after a failure.

| commit | run | acknowledged | cuts | faults | result |
| --- | --- | --: | --: | --: | --- |
| e4082ac | `make audit-operate SEED=61` | 265,028 edits | 739 | 156 | passed |
| e4082ac | `make audit-browser SEED=62` | 212,368 edits, and 7,384 actions | 671 | 235 | passed |
| e4082ac | `make chaos SEED=63` | 700,480 edits, and 358,305 of `stet load` | 16,384 | 62 | passed |
| e4082ac | random disasters, seeds 0 to 19,999 | | | | **failed** 3 times: finding 27 |
| c929b90 | random disasters, seeds 0 to 99,999 | | | | **failed** twice: findings 29 and 32 |
| 926e68c | 15,000 simulated seeds from 6,000,001; 20,000 random histories from 6,000,000 | | | | passed |
| 1f69b07, in a draft and then as it is | random disasters, seeds 0 to 99,999 | | | | passed both times |
| 1f69b07 | `make audit-operate SEED=64` | 246,686 edits | 717 | 151 | passed |
| 1f69b07 | `make audit-restore SEED=65` | 3,263 letters | | 214 | passed: 170 salvages; 26 of 17,634 deleted letters returned |
| 1f69b07 | `make audit-browser SEED=66` | 205,774 edits, and 10,363 actions | 699 | 263 | passed |
| 1f69b07 | `make trials SEED=67`, alone | 307,488 edits, and 153,639 of `stet load` | 5,400 | 17 | passed: the longest stall was 1,211 ms for a server, and 1,019 for the leader |
| 1f69b07 | `make chaos SEED=68` | 686,183 edits, and 347,096 of `stet load` | 14,572 | 62 | passed. But an outage of 4.6 s stalled saving for 10.1 s, where about 4 s more is promised; two more faults had [followed at once](faults.md#three-delays-that-had-no-explanation) |
| 1f69b07 | simulated seeds: 20,000 from 7,000,001, 20,000 with rollbacks from 7,100,001, and 4,000 dense from 7,200,001 | | | | passed |
| **f502a49** | `make audit-operate SEED=69` | 252,548 edits | 722 | 161 | passed |
| **f502a49** | `make audit-restore SEED=70` | 3,545 letters | | 219 | passed: 169 salvages; 21 of 17,716 deleted letters returned |
| **f502a49** | `make audit-browser SEED=71` | 193,683 edits, and 8,081 actions | 648 | 230 | passed |
| **f502a49** | `make trials SEED=72`, alone | 303,383 edits, and 152,073 of `stet load` | 5,378 | 17 | passed: the longest stall was 1,128 ms for a server, and 1,093 for the leader |
| **f502a49** | `-run RestoresOf -restores 300 -first-restore 600000` | 1.8 million characters | | | passed: none was missing |

## A second reading of the last changes

| change | right? | at least as strict? | how that is known |
| --- | --- | --- | --- |
| 1f69b07: names in salvages | No fault found, but for a pin of a deleted manuscript that could pass for a shared one, which was mended before it landed | | reading; the runs above |
| 1f69b07: `TestRestoresOfTextThatIsRewritten` | Yes | Stricter: no character may be missing. Two known seeds fail that, and are not among those that `make test` plays | reading |
| 1f69b07: `TestTwoPassagesAtOnePlaceSurviveARestore` | Yes, as far as it goes | An addition. It **allows** the loss of what both passages start or end with, and the documents were widened to match | 41 of its 150 histories fail on the code before |
| f502a49: `Rebase` trusts a short match at the text's edge, and splits fewer words | No fault found. It spares fewer deletions than 1f69b07, at which operating.md's figures were measured | Its test is an addition | reading; the texts of findings 27 and 28 fare as at 1f69b07 |
| 926e68c: an answer by log that starts beyond the laptop's log is dropped. Read by somebody else than its author | Yes. An owner starts such an answer at the ask's own position, and a laptop's log stands still while it asks, so the true answer is never dropped. Nothing is applied, and the laptop asks again under a new number, so it cannot hang; repeats are paced by the usual back-off. A stale answer that *ends* before the laptop's log would still raise the alarm and reload, which loses nothing | Its story is an addition | reading |
| c929b90: a veiled sign differs from every character of the other text. Read likewise | Yes. Both `masked` and `veil` wrote U+10FFFF, so what each hid could match. The search for an unused sign scans the text once for each one that it passes, as that for a letter already did, so a text made of thousands of the last code points slows its own salvage | Its test is an addition | reading |

# The seventh audit

By somebody who wrote none of the above. It added rows 50 to 65 of [promises.md](../audit/promises.md), and wrote both fixes.
Of the 38 rows that were not checked, 6 are gone and 8 are narrower. It found no lost edit, and no way past a token.

## What was found

| | finding | evidence | status |
| --: | --- | --- | --- |
| 33 | **An import that was repeated before it had been answered added its text twice**, though repeating is said to be safe. Both compared with the same text | at 92edaf8, a paused server left 2,000,002 characters for 1,000,001; three at once doubled text in 2 of 15 tries | fixed in 2292d58: [imports take turns](imports-take-turns.md), and `TestAnImportThatIsRepeatedBeforeItsAnswerAddsItsTextOnce` fails without it. Three cases remained, which are finding 45 |
| 34 | A Go laptop wrote to a database of another version before it refused it, as it applied its settings first | row 63 | fixed in 6e8fc31; `TestAnotherVersionIsRefused` now fails without it |

## Runs

Each was run once, on a machine of 32 cores with a load average of up to about 40. The first four had drafts of the new checks.
The stories of rows 51 to 55 and 62 to 65 were also tried by themselves, on a calm cluster, which is where both findings came from.

| product | run | acknowledged | commented letters | probes | faults | result |
| --- | --- | --: | --: | --: | --: | --- |
| 92edaf8 | `-restores 6 -seed 701` | 3,456 letters | 566 | 10 | 208 | passed |
| 92edaf8 | `-operate -seed 702` | 331,748 edits | 78 | 727 | 174 | passed, and so missed 33. The paused server was added for that |
| 2292d58, before its commit | `-operate -seed 703` | 360,473 edits | 62 | 697 | 174 | passed |
| 2292d58 | `-restores 6 -seed 704` | 3,279 letters | 578 | 48 | 218 | **failed** `exact`: see below |
| 2292d58 | `make audit-restore SEED=707` | 3,475 letters | 548 | 48 | 209 | passed: 200 salvages; 64 of 20,241 deleted letters returned |
| 2292d58 | `make audit-operate SEED=708` | 380,025 edits | 74 | 750 | 171 | passed |
| 12f9fbb | `make audit-browser SEED=709` | 235,654 edits, and 11,793 actions | 80 | 70 | 275 | passed |
| 12f9fbb | `make audit SEED=710` | 175,521 edits | 72 | 43 | 142 | passed |
| de23617 | `make audit-restore SEED=711` | 3,612 letters | 569 | 48 | 208 | passed: 194 salvages; 14 of 18,696 deleted letters returned |
| de23617 | `make audit-operate SEED=712` | 344,158 edits | 47 | 757 | 167 | passed |

**Seed 704 failed because the new last round was wrong.** It left online the laptop that must never salvage, which was then
ahead of the backup, and salvaged. That laptop now goes away first, as in every other round, and no rule changed. The cause
was read from the audit's code, as the record was not kept.

## The new checks can fail

One more violation is planted in every clean record: lost comments. And a build was broken in 28 ways, one at a time. 27 were caught.

| row | broken | caught by |
| --: | --- | --- |
| 50 | a salvage drops comments | `format`, 109 times in one round |
| 51 | an import replaces the whole text | three probes |
| 52 | the build before the fix of 33 (not one of the 28); an overtaken import is retired with no cut | a probe; **nothing**, so `TestAnImportRetiresOneThatNeverEndsAndNobodyElse` asks for that cut |
| 53 | any link is kept; a script's text is kept; marks have no limit; a refused import creates its manuscript | probes |
| 54 | lists show everything; a link outlives its sharer, or reaches comments that the sharer cannot; comments are not deleted; retiring ignores the token | probes |
| 55 | undo forgets formatting | a probe |
| 56 | an owner takes a push after a gap | a server crashed at once |
| 57 | a node always trusts its disk, or never | `saved`; `refused` |
| 58 | a node does not rejoin after a failed write; damage is not repaired | `refused` |
| 59, 60 | `--relay-only` is ignored; any layout is taken | `saved`, and probes |
| 62 | the certificate is not used; a laptop does not verify it | probes |
| 63 | any version is taken; a lone node starts with damage | probes |
| 64 | digests are not compared | a probe |
| 65 | a manuscript has no limit; a full one refuses deletions; a follower's queue has no limit | probes |

Row 61, and the renaming in row 57, add no rule of their own, and no build was broken for them.

# A second reading of salvage by names

By somebody who wrote none of what is judged here: the tests that changed from 92edaf8 to 9b746bf, and three fixes.

| | finding | evidence | status |
| --: | --- | --- | --- |
| 45 | **An import could still add its text twice**: if it woke as the next compared; if it was retired and no cut had come yet; or if its subject was long | three tests in `internal/api/turn_test.go`, each of which doubled it. Six imports at once, with cuts and retirements every few milliseconds, also left one hanging for its 2 minutes | [fixed](imports-take-turns.md) in 19a26cd. The same load then made 4,644 imports in 25 s, all with the right text |
| 46 | Row 63 took 2 for another version, which it no longer is | seed 801 | the audit was wrong. It now tries 1 and 3 |
| 47 | **Where texts must be compared, more deleted words return**, and the test only counts them | `TestRestoreLosesNoWordThatNeitherSideDeleted`: 5,142 of 13,770, and 1,886 at 92edaf8 | the price of deleting less. operating.md now has the figure |
| 48 | Where no name helps, a moved copy leaves scraps ("We sailed. . It rained all day long. We End."), and a passage of 21 characters that one side has twice and the other once comes out three times, against row 48 | `delta/copies_test.go`, on `Merge` alone; no history is known to get there | open |

| product | run | acknowledged | probes | faults | result |
| --- | --- | --: | --: | --: | --- |
| 9b746bf | `make audit-restore SEED=801` | 3,425 letters | 48 | 218 | **failed** three probes: finding 46. No other rule did |
| 9b746bf | `make audit-operate SEED=802` | 343,110 edits | 823 | 174 | passed |
| 19450f5 | `make audit-restore SEED=801` | 3,590 letters | 51 | 222 | passed: 198 salvages; none of 18,822 deleted letters returned |
| 19450f5 | `make audit-operate SEED=803` | 324,287 edits | 741 | 163 | passed |

| change | right? | at least as strict? |
| --- | --- | --- |
| The audit's decoder, for version 2 | Yes, field by field against protocol.md | Yes. But it does not read aliases, and the false claim of row 23 has none |
| The end of `runRestores` | Yes | One more restore. The last readings are now of a lone node, and not of the cluster |
| The audit's `call` | Yes: half an answer is none | **No**: a living server that cut an answer short would be asked again |
| The outage trials | Yes; the 17 others are drawn as before | An addition. A second stall after the outage may itself take 4 s, so the 4 s are not a bound on both together |
| `TestHandshakesBeyondTheLimitAreRefusedAndNotQueued` | Yes | Yes: still exactly 2 of 5, though of a bucket of 3 |
| `merge_test.go`: "but not beside my change", "is in doubt if I have deleted too", `exact` | Yes, by the new rule | **No**: a deletion near the other side's change may be undone; see 47. No case allows a loss |
| "what they added to a word stays" | Yes: an exact merge leaves the same | Yes |
| "mine is longer", dropped | It hides a change: "hello world" and "hello wor" now give "hello world wor" | **No** |
| The rest of `merge_test.go` | Yes | **Slightly less**: four cases moved a space into the brackets, and would double it otherwise. Rare words are found only in copies |
| The tests of seams, veils, names and origins, removed | Their functions are gone | **No**: they asked for whole texts. `copies_test.go` now asks for what is still promised, by counting; see 48 |
| The tests of notes, of pasts, of doubtful salvages, and of the stamps in claims, removed | Yes: so is what they tested | `alias_test.go` bounds what took their place |
| The stories | Yes: equal places in another order, fewer items, and a deleted "P" that no longer returns | Yes, they are exact |
| `internal/player/restore_test.go`; the samples of formats; the other hostile tests | Yes | Stricter: both kinds of restore, a third language, and seeds that used to fail. 8 rounds and 16 words stand for the constant that is gone |
| 4970076: sharing out laptops | No fault found. One answer counts for all of a laptop's manuscripts, so one with several may still be moved early, which costs it a pause | |
| The gate for handshakes | No fault found | |

# An attack on salvage by names

By somebody who wrote none of it, at 9b746bf. It wrote `TestUnrulyRestores`, and the fixes; nobody else has read those.

| | finding | evidence | status |
| --: | --- | --- | --- |
| 35 | Overlapping aliases cost a laptop that salvages unbounded memory | 1 KB took 7 s and 1.8 GB | fixed: `TestHostileAliasesOnBothSidesCostLittle` |
| 36 | Deleted aliases cost it the square of their number | 150 KB took 2.8 s | fixed; that test has them, but does not time them |
| 37 | Small pages cost every cut, and every laptop, the square of their number | 20,000 of one byte stalled a cut for 3.8 s | fixed: `TestManySmallPagesCostLittle` |
| 38 | **A salvage deleted text that it had not seen**, after one plain restore. A character that both sides had deleted was compared with live copies | 26 of 12,000 histories | fixed: `TestUnrulyRestoresThatOnceLostACharacter` |
| 39 | **Equal characters of two writers were kept once**, after disasters that the documents did not list: an overtaken salvage, a leaver, a second restore | 14 of 24,000 histories; up to 13 characters | fixed for unsent edits, with the same test. Later, short matches of copies stopped counting: none is missing in those histories, and the test allows none. A rare word or 16 characters that two writers both typed can still be kept once |
| 40 | A changed link went back to the backup's if the restored text was cut before the first laptop returned, though nobody had edited it | a link was wrong in 127 of 24,000 histories, and then in 27 | fixed: `TestAChangedFormatSurvivesCutsOfTheRestoredText`, and for later laptops the story `salvage-of-a-removed-format`. It remains if the restored text was edited as well as cut |
| 41 | Deleted text returns with its author, who cannot check the claim to it | 143 of 12,000 histories have extra text; 28 if every claim is believed | **open**, documented: the price of `TestFalseAliasesKeepNoEditOut` |
| 42 | A retired laptop's deletion can take an equal character that it had not seen, and comments can miss | with `-retirees`, 13 of 4,000 histories lack 1 to 9 characters, and 173 a comment (127 of them in two letters) | deletions fixed: near text that may be new, only a word that each text has once is deleted, and none of those histories lacks a character. **Comments can still miss** |
| 43 | Hostile aliases still cost much, though within bounds | 295 KB make each salvage take 71 s; 72 KB make one cut take 1.2 s and 660 MB | **open**; the bounds are now a quarter and a half of what they were |
| 44 | **A salvage lost a word**, as it took a character that an earlier one had replaced for one that somebody had deleted. Found afterwards, by the author of the salvage | dense simulator seeds 201290 and 305651 | fixed; both are in `TestSeedsThatOnceFailed` |

At 6d0ef34, on new seeds: `go test ./internal/player -run 'UnrulyRestores$' -first-disaster 40000 -disasters 12000 -v` passes.
Of 6,260,173 characters 25 are missing, in 10 histories that each had two or three restores, and 1,002 are extra.

# The eighth audit

By somebody who wrote none of the above, and none of the fixes. It began at de4fd7d, and was repeated at 5d8c1ea, which has those.
No record shows a lost or doubled edit, or a wrong reading. **But at 5d8c1ea `make audit-restore` fails, and so does `make chaos SEED=914`.**

| | finding | evidence | status |
| --: | --- | --- | --- |
| 49 | **A later laptop put an old link back over a newer one**, after one plain restore. It made again every mark of a whole window | reading de4fd7d, which brought it | fixed in ec95407; the story `salvage-keeps-a-newer-format` |
| 50 | **A change of format can be lost in one plain restore**, though its author returns. And a later laptop can bring back a bold that was removed after the restore | the story `salvage-of-a-removed-format` as it was at de4fd7d; and `salvage-keeps-a-newer-format` with a bold that Ann removes | **open**. operating.md denied it, and now admits it |
| 51 | **Equal characters of two writers were still kept once**, after several restores. A match of 6 counted if one passage could be strung through the other, and any did if it filled its gap | `TestUnrulyRestores` failed 2 of 6,000 new seeds: 906834 lacked 6 characters, and 917509 with `-retirees` 1 | fixed in ec95407. More is extra for it: 8,221 characters and not 5,586, in the same 3,000 histories with `-retirees` |
| 52 | **A running store node hung on flipped bits, and took 38 GB in three minutes.** It never repaired itself. NATS believes a record's sequence number before its checksum | seed 901; a dump of its goroutines | since 23d0ad1 it exits, and needs a supervisor: `TestANodeThatHangsExitsAndIsRepaired`. No later run met it, and row 58 would fail on that exit |
| 53 | An overtaken salvage was made again though others had brought back all that it claimed, and so added a deleted letter. No reading showed it | seed 902, `rough3`, index 18104 | ec95407 joins that part to the next, so the rule no longer sees it. The letter probably came from 57 |
| 54, 55 | A word was lost in dense simulator seed 5124, and a run of 16 coins matched by chance in unruly seed 202956 | found by the author of the salvage | fixed in ec95407 and 5d8c1ea; both seeds are kept |
| 56 | `make chaos` can send a laptop offline before its first sync. It then salvages, as documented, and the check cannot follow that | seed 914 does so 21 ms after the start. Without that laptop's two manuscripts the record checks clean | the test was wrong. Since dc652a2 its laptops sync once before they type, and three others, judged by their words, do not ([journal](one-rig.md)) |
| 57 | **A later laptop adds text that others have deleted**, though all its history has been brought back; also after one plain restore. That breaks row 48 | seed 912: 548 characters in six salvages, 434 of them in one. Each unique one had been deleted | **open**, and the cause is not known. Single runs pointed to 8a4edbd, but it depends on timing: `go run ./audit -restores 2 -seed 912` then failed 2 of 3 times at 5d8c1ea, and 1 of 3 with that commit's change switched off. `TestRestoresOf…` passes |

## Runs

Each was run once, four at a time on a busy machine of 32 cores, but for the trials.

| commit | run | acknowledged | faults | result |
| --- | --- | --: | --: | --- |
| de4fd7d | `make audit-operate SEED=901` | 1,034,795 edits | 171 | **failed**: finding 52. The auditor ended the hung node, and later waits for it failed too. So did `coverage`, with no live letter found on disk and no tagged one, in a run thrice as long as usual |
| de4fd7d | `make audit-restore SEED=902` | 3,563 letters | 222 | **failed** `once`, once: finding 53. 68 of 19,615 deleted letters returned |
| de4fd7d | `make audit-browser SEED=903` | 209,335 edits, and 8,716 actions | 240 | passed |
| de4fd7d | `make chaos SEED=904` | 689,292 edits, and 353,427 of `stet load` | 62 | passed |
| de4fd7d | `TestUnrulyRestores`: 3,000 seeds from 906000, and 3,000 with `-retirees` from 916000 | | | **failed** twice: finding 51 |
| **5d8c1ea** | `make audit-operate SEED=911` | 334,363 edits | 164 | passed |
| **5d8c1ea** | `make audit-operate SEED=901` | 334,950 edits | 168 | passed |
| **5d8c1ea** | `make audit-restore SEED=912` | 3,525 letters | 202 | **failed** `once`, 6 times: finding 57. 94 of 18,039 returned |
| **5d8c1ea** | `make audit-restore SEED=902` | 3,617 letters | 219 | **failed** `once`, 3 times. 61 of 19,702 returned |
| **5d8c1ea** | `make audit-browser SEED=913` | 208,138 edits, and 8,889 actions | 241 | passed |
| **5d8c1ea** | `make chaos SEED=914` | 613,342 edits, and 313,557 of `stet load` | 62 | **failed**, with 2,591 "lost" and 112 "wrong": finding 56 |
| **5d8c1ea** | `TestUnrulyRestores`: 3,000 seeds from 926000; with `-retirees`, 3,000 from 936000 and from 916000 | | | passed |
| **5d8c1ea** | `make trials SEED=905`, alone | 536,002 edits, and 266,804 of `stet load` | 21 | passed: the longest stall was 1,235 ms for a server and 1,203 for the leader; an outage was outlasted by 2,910 at most |
| de4fd7d | `make audit-restore SEED=912`, to date 57 | 3,491 letters | 197 | **failed** `once`, 8 times. 107 of 17,689 returned |
| 33a59ac, d81e457, 403002f | `go run ./audit -restores 2 -seed 912`, likewise | | | passed, and none returned |
| 8a4edbd | the same | | | **failed** `once`, 4 times. 71 of 6,459 returned |

## A second reading

| change | right? | at least as strict? |
| --- | --- | --- |
| 19450f5: the versions in `lone.go` | Yes | Stricter: an older and a newer one |
| `TestUnrulyRestores` allows no missing character | Yes | Stricter, also than the documents. But it counts by letter, so in text of two letters one that returns can hide one that is lost |
| `copies_test.go` wants two Han characters twice; the like case of `TestRestoreAddsNoScrapTwice` is gone | Yes: the same texts can come from two writers, and doubling is better than losing | **No, and the promise gave way too.** On `Merge` alone, a moved Han passage of 4 to 15 characters is doubled in 300 of 300 tries, and was in none at 33a59ac. guarantees.md calls that "a few characters" |
| Four more dense seeds; the story `salvage-of-a-removed-format` | Yes: three of the seeds, and the story, fail at 33a59ac | Additions |
| ec95407: that story has one more cut | It matches the documents as they were then widened | **No**: without that cut it now loses both changes, which is 50 |
| 23d0ad1: `hang_test.go` | Yes. It wants the exit, every record back in the node's own files, and right reads | An addition |
| `protocol` and `delta`, from 9b746bf to 5d8c1ea | Findings 49 to 51; reading missed 57. Also, `newSide` does not note that `resolve` has stopped at `maxWork`, as a cut does, so copies whose aliases it left out could pass for new text. That was not tried | |

The audit's own checks demand more than the documents in places, and less in others: [promises.md](../audit/promises.md) says where.
