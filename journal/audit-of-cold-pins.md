# The audit of cold pins, suggestions and speed

**Question.** Do thin laptops keep the promises on real processes? And do the new level, threads, anchors and a faster commit path?

The auditor wrote none of the code that it checks.

## Showing that pins went cold

[The last audit](audit-of-the-archive.md) passed with cold pins allowed, but never looked whether one had gone cold. `--cold` now fails unless every kind of edit was logged
under a cold pin, and some follower had to fetch one, which only a thin laptop does. The archive also fails now, and half of the losses are aimed at a cut that folds cold edits in.
Adding that showed an error of the judge's: it took a shelved cut's stage for its time.

The search of the disks cannot see through the layers' coder. So erasure was checked by size, by hand. Three passages of 60 kB of noise were deleted: one that five cold pins had seen, one
that a cold laptop typed and deleted offline, and one that was typed and deleted during an outage. The book then took 36 kB, also during that outage, and its 44,000 live
characters need 33. The archive fell from 697 kB to 88, about two copies.

## Reading a tab at once

The last audit read a tab only after two round trips, which could hide a text that is wrong for a moment.

| option | |
| --- | --- |
| Ask the engine whether its last update left a passage out | The judge would trust what it checks |
| Allow one stretch too many | My guess at what a lagging tab shows, and wrong. Of 32 such readings only 9 were that. Others lacked a letter, or differed only in a format, as can follow if an edit was made on an older text than the engine's |
| **Exact once the tab is told that all is saved. Before that its own letters must be right, none may show twice, and four in five must be exact** | 334 of 366 were exact, on an overloaded machine. It is weaker than 1.1's rule only for the rest |

## Seeing an answer that comes before its sync

A kill keeps the page cache, so no run of real processes could see that, and the commit path was about to change. The new fault has `strace` hold up every sync of two store nodes,
while all else goes on. Nothing that is typed meanwhile may be relayed or called saved. A build that does not sync broke that rule 83 times in one run. The real one never did.

## Bugs

None lost any text.

| found by | what | state |
| --- | --- | --- |
| 237 hostile Deltas under a `suggest` token | None changed an accepted character. But a new block's `$marks`, or an inline node's `$content`, could name another author | fixed; `audit-publisher` tries the first |
| cold browsers, 401 | With a cut every 8 s, a laptop that needed a thawed snapshot waited 46 s for it, and then 41 | fixed; not seen again |
| by hand | After `--archive none`, the archive's pin stayed on each book | fixed, and checked again |
| by hand | A thread's id could be `..`, which a URL cannot hold; one on a lone marker had no range | fixed; not checked again |
| `audit-restore`, three times | After 60 of 61 MiB are deleted, a cut took over 30 s, and its call got 503. Release 1.1 takes 10.8 s. One sample of the stack showed the automatic version being block-sorted in pieces | much quicker, but [it still got 503 on a starved machine](#the-closing-audit) |

I blamed the load for that last one twice, which cost an hour. Timing it alone showed 32 s of processor time.

These held, by hand: 22,134 lookups of anchors, through moves, undos, offline edits, imports and cuts; 64 threads that were made, reworded and deleted amid `kill -9`; rival copies to one name;
and a thin book that lost its cluster twice, the second time before the archive had the adoption. That was merged by paragraphs, as documented, and every word was there once.

## The runs

The machine had a load of 40 to 250 on 32 cores, so most runs typed at 15 to 60% of the usual rate. A command without a program is `stetlab audit`'s.

| code | run, seed | result |
| --- | --- | --- |
| before cold pins were on by default | `--web` with cold pins, 401 | **failed:** the wait for a thaw, and a probe that did not expect the archive's pins. It was stopped before the verdict |
| | `--members 5`, 402 | **failed:** tombstones, as in [TZ1](bugs/TZ1-closed-text-waits-for-the-next-cut.md); and a probe that did not expect a node to be named for falling silent |
| | `--cold --losses 14`, 403 | passed. 15 manuscripts were lost before a fold was sealed, and five clusters during an outage |
| | `--cold`, 404 | **failed:** the tombstones |
| | `--cold --restores 3`, 405 | **failed:** the slow cut; and the judge did not count its 53 thin cuts |
| | `calls`, 406 | **failed,** by [my mistake](one-runner.md) |
| | `calls` with members and cold pins, 407; with a restore, 408 | passed |
| | `--cold --web`, 409 | no violation, with 3,134 edits of tabs under a cold pin. **Failed** to catch a planted grant |
| cold pins by default | `--cold --faults .`, 410; `--cold --losses 10`, 412 | passed |
| | `--cold --operate`, 411 | **failed** four probes. Three did not expect an archive. In one, `stet status` said that a group was catching up just after it had been healthy; that is unexplained |
| TZ1 and FM1 fixed | `--operate`, 317 | no violation, and no tombstone. It was stopped while it planted errors |
| | `--restores 6`, 316 | The refusal came at once. **Failed:** the slow cut, and probes that did not expect a new warning of `stet restore` |
| | `--publisher`, 413; `--faults syncs`, 415 | passed |
| | `--publisher`, 414 | **failed** a new probe, which wanted a suggestion from a file that had none to make |
| quick elections, convoys | `--faults .`, 416 | no violation. **Failed** to catch a planted move |
| | `calls` `faults`, 417; `--zones`, 418; `--cold` with the leader's faults, 419 | passed |
| loose cuts | `--cold --losses 8`, 420; `--recovery --web`, 421; the older harness's `restore`, 424 | passed |
| new batching, held receipts | `--cold --web`, 422; `--cold --faults .`, 423; the servers' faults and stalled syncs, 431 | passed |
| | `--members 3`, 426; `calls` `cold` and `two-empty`, 428; `chaos --short`, 432; the older harness's `members`, 427 | passed |
| | `--cold --losses 4`, 429 and 435; `--publisher`, 434 | passed |
| | `--restores 3`, 433 | **failed:** the slow cut |
| | `--cold --operate`, 425 | every probe passed. It was stopped before the verdict |
| | the older harness's `faults`, 430 | stopped before the verdict |

The two missed errors were each planted in one place, where they may have been harmless: a later ask voids a grant, and a moved passage may be deleted. Each now gets five places, as some others
always have. Neither record was judged again to the end, so that cause is a guess; the later runs caught both.

Not run by then: 100 losses, a bucket, `--restores 6` on the last code, and `retire`, `trust-disk`, `two-old` and `restore-leavers` in either harness of calls.

## The closing audit

A second auditor, who wrote none of the code either, ran this with new seeds. The fix of its one new bug was the only change to the code after it began.
I started too many runs at once, so the first ones met a load of up to 370, half of it waiting for the disk. Later ones had 25 to 125.

| code | run, seed | result |
| --- | --- | --- |
| before that fix | `--cold --faults .`, 501; `--cold --operate`, 503; `--recovery --web`, 504; `--zones`, 507 | passed |
| | `--cold --web`, 502 | **no verdict.** The judge was stopped after 11 minutes. A second was stopped after two, while it explained a tab's reading |
| | `--restores 6`, 505 | **failed** one probe, the slow cut. It broke no other rule |
| | `calls` `members`, `restore`, `cold`, `two-empty`, `trust-disk` and `two-old`, 520 | passed |
| | `calls` `faults` and `retire`, 520 | no violation. Each **failed** to find a place for two planted errors |
| | `calls` `restore-leavers`, 520 | **failed:** a laptop did not sync, and a deleted letter came back |
| | the older harness's `faults`, `members` and `restore`, 521 | stopped after three minutes, to lower the load. The third had not begun |
| | the older harness's `faults`, 523 | no violation. **Failed** to find a place for three planted errors |
| | by hand: `--archive none`, after 4,988 lookups of anchors | The lookups were right, and the archive's pin was gone |
| | by hand: 196 titles and copies, amid 19 kills, pauses and emptied disks | All 594 readings were right. 14 copies were broken off and repeated |
| with it | `calls` `restore` and `restore-leavers`, 540; `chaos --short`, 522 | passed |
| | `--members 3`, 506; `--publisher`, 508; `--cold --losses 6`, 509 | passed |
| | `make trials`, 550 | passed. Losing a node stalled saving for at most 0.98 s, and it resumed within 3.5 s of an outage's end |

**The laptop that did not sync was a bug.** It had left, and waited for a co-editor who might hold its last edit, though the recovery listed nobody as away.
Its bookmark had six. Five were back, and the ledger had no row for the sixth, which by elimination was an import that the disaster broke off.
So it would have shown nothing of that book until the recovery ended. A bookmark now leaves imports out. The later run may not have met that case, but
`TestALaptopThatHasLeftDoesNotWaitForAnImport` does. I first suspected a visitor, but in that run they only read.

**The letter is the documented loss X7.** The same laptop deleted it after the backup had read the book, and alone heard that this was saved. It had finished leaving 1.2 s before every disk was lost.
So no copy had the deletion. The judge takes every edit of a laptop as one that some laptop holds, so this can fail a run again.

**The slow cut** got its 503 at a load of about 300. Timed alone it now takes 7 s of processor time, where it took 32. After a restart, as in the probe, it takes 11,
and answered in 16 s at a load of 100. But the probe itself has not been seen to pass since that fix.

Not run: 100 losses, a bucket, `--members 5`, and the whole of `make chaos`.
