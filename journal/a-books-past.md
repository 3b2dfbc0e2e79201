# A book's past

**The problem.** Tried as a publisher's platform team would, Stet could not show a book as it was on Tuesday, or say who wrote a sentence. Tiptap, Liveblocks, Loro and
Automerge keep history. Stet's promises are the opposite: storage follows the text, and deleted words leave the disks. So both features are off until an operator
turns them on, and neither touches the log, a snapshot, the protocol or a laptop.

## Dates

Entries have no times, so that a keystroke does not pay for one. But each write to a manuscript's file has one, at most 40 s after its edits. Reading a file now returns
them all. That dates every edit, and stores nothing new. A restore joins a file's writes into one, so it stores their dates beside the snapshot.

A backup must have no dates while both options are off, and one that is made of an archive meets the setting in no fixed order. So each head says whether the setting
was on, in a spare bit of a number that has three bytes anyway.

## Authors

A record labels the characters that the newest cut numbers, with subject, hour and how they came. Each cut folds its window into it: an old character keeps its label by
its number, and a new one gets that of the entry with its stamp. A reading does the same without storing. The record has no text, and lies beside the snapshot.

| option | what became of it |
| --- | --- |
| Authors as marks | Not built. Every laptop would download and merge them, and could forge them. |
| Authors in the snapshot | Not built. It changes the digest, and so every replica. |
| Subject only | 15% of the book's floor, in the design's trial |
| Subject and day | 25% |
| The hour for ten days, and then the day | 25.5% |
| **Subject and hour** | **26.8%.** Coarser times save almost nothing, since the runs' lengths are most of it. |

The trial also had 7.5% for `friendsforever` (9 hours) and 12% for `automerge-paper` (72 hours). With a laptop away, its fold took 275 ms beside a cut's 1,030 or more.

The trial lost two things across a restore. An adoption is a checkpoint but no cut, so the window before it has no numbers yet. The record now carries that window's
stamps until the next cut. And on a shelf only the pins that later entries use are thawed, so the fold asks for its own too. What only the lost log had stays unknown.

A record of over 1 MiB first loses its hours, and only then all. A failed fold never fails a cut.
In 40 random histories with moves, undos and restarts, with 507 cuts on shelves, 168,012 labels were checked. None was wrong or unknown, and 586 said `undo`.

## Hourly versions

The first change in each hour of the clock is preceded by a version. So every full hour is exact, and a book at rest returns to its floor.

- **Thinning by age lost.** In the trial, daily versions after 14 days saved only a quarter (8.5 floors against 11.4), and each day's thinning took 1.4 s.
- **They are a pass of their own,** and not more moments in the search for large deletions, as designed. That search shares room among writers and gathers what it cannot afford, and
  neither means anything for an hour.
- **A log of their own** was considered. It would cost one more floor, and comparing, naming, restoring, erasing and the sweep of images would each have to learn it.
  In the shared log they must be hidden instead: from readers, from merges, and from the tally of editors, which they would otherwise take from the next listed version.
- They expire together at midnight, since a removal writes the log afresh. That took 2 s for the book in the trial.
- Comments have neither authors nor hours, so that a deleted remark is gone.

## The setting

It is in the store, and so in backups. A flag changes it only if it is given, and each node reads it every 2 s. Reading it in each cut would have made cuts
depend on one more group of the store. A node that has never read it holds back only the cuts of files that have a history.

## What it costs

The full-size book, with five writers and 2,000 hours of 4,500 characters, on one core (`TestWhatThePastCosts -past-scale 1`). Its floor is 166,178 bytes.

| | bytes | floors | time |
| --- | --: | --: | --- |
| authors | 44,517 | 0.27 | a fold takes 107 ms, beside the cut's 222 |
| the last 505 hours | 1,940,556 | 11.7 | 61 ms each, when a cut adds twenty; reading the last takes 574 ms |

With both off, a head, its extras and a backup are encoded as before, and a cut loads nothing more. That is by construction, and a test checks that nothing is stored. I did not time it.

Milliseconds, with an archive, on three shared cores (`go run ./bench/features -only past`, and `web/test/past-bench.ts`). The marked book has 250,000 marks.

| | a page | a book | ten times | marked |
| --- | --: | --: | --: | --: |
| authors of 1,000 characters: HTTP | 1.1 | 55 | 459 | 519 |
| Go | 1.1 | 50 | 545 | 545 |
| Node | 10 | 60 | 231 | |
| authors of all: the command, at first | 22 | 374 | **28,318** | 1,344 |
| and now | 24 | 82 | 708 | 545 |
| export at a time: HTTP | 2.3 | 45 | 543 | 1,036 |
| Node | 27 | 69 | 271 | |
| the command, as Markdown | 27 | 119 | 868 | 3,836 |
| trash and untrash: HTTP | 199 | 198 | 207 | 198 |
| Go | 205 | 201 | 195 | 199 |
| Node | 196 | 150 | 153 | |
| the command | 199 | 222 | 205 | 202 |
| copy from the archive: the command | 135 | 312 | 1,344 | 3,388 |
| `stet.download`: Node | 170 | 400 | 904 | |

The worst was a mistake of the design's: a call could ask about at most 100,000 characters, but each call loads the whole book, so ten books' worth took sixty loads. The limit is gone, and the
answer waits for a place as an export does. The trash waits twice for the archive, and does not depend on size.

No hour passes in those runs, so "export at a time" read the present there. An old hour costs the 574 ms above as well, since its whole chain of patches is decoded.
The marked book's 3.8 s is rendering Markdown, as for any export.

## What is left

- Authors of a paragraph cost a load of the book. A server could keep the last reading, as it does for small edits.
- A long chain makes old hours slow. A whole version in every hundred would bound that, for about five more floors.
- Once a book's versions pass 128 kB, its imports need one of a server's two large slots. Hourly versions bring that about sooner.
- In a fallback only the first entry is labelled `merge`. A restored version is labelled `import`, since the log does not tell them apart.
- Not built, on purpose: who deleted or formatted, authors of old versions, playback by keystroke, and rollback by person.
