# Code that explains itself

**The problem.** A reviewer who had not seen the code read `text`, `delta`, `blocks`, `client` and the packages of sync.
Four things got in the way:

- Private metaphors. Formats had a palette, a brush, a wash and a painter, and a "pen" was none of those.
- One word for several things. `tidy` named unrelated functions in four packages. `weight` was a treap's priority and a
  manuscript's size, and `held` was a pin, a deferred mark and the bytes of an answer.
- Several steps on a line: `if r.died = died; logged {`.
- States that had to be pieced together, such as which of six lists an owner's session was in.

**What was done** (ad0f87e, 5674c1a). About 280 identifiers were renamed with the type checker's help. Assignments were moved out
of conditions, and multiple assignments were split where no part could affect another. A few long functions were
divided by hand: `Doc.mark`, `Owner.Take`, `Owner.answer`, `Laptop.tend` and the diff's `tidy`. Worked examples now stand on
`Name`, `run`, `buildNumbering`, `insertionPoint`, `Member`, `owesConfirmation`, `handlePush` and `catchUp`, and tables of
states on `Session`, `arrival` and `linkState`.

## The renames

Older entries of this journal use the names on the left. These are the main ones.

| package | was | is |
| --- | --- | --- |
| `text` | `palette`, `recolouring`, `census` | `formatTable`, `formatCopier`, `formatSummary` |
| | `brush.paint`, `painter` | `markWriter.apply`, `formatReader` |
| | `wash`, `rivals`, `held`, `paintHeld` | `markOverlay`, `markHeap`, `deferredMarks`, `applyDeferred` |
| | `pen` | `editWriter` |
| | `shelf`, `style` | `attrList`, `markClass` |
| | `erasures`, `run.erased` | `deletedBlocks`, `run.deletionLogged` |
| | `write.weight` | `write.priority` |
| | `spot`, `start`, `landing` | `location`, `sentinel`, `insertionPoint` |
| | `run.n`, `size`, `on`, `gap` | `run.length`, `bytes`, `format`, `gapFormat` |
| | `tree.home`, `finger`, `breathe` | `tree.leafOf`, `lastLeaf`, `maybePause` |
| | `tidy`, `sweep`, `blur` | `joinAndBalance`, `collectGarbage`, `rankOnly` |
| | `Doc.settle`, `compactor.settle` | `Doc.logRun`, `compactor.compactWrite` |
| | crowd.go, held.go, erasures.go, showing.go | display.go, deferred.go, deleted.go, visible.go |
| `manuscriptlog` | `Ledger.Stale`, `Member.Vouches`, `tally` | `KeepsReleasedPin`, `Continues`, `countAtCut` |
| `owner` | `busy`, `waiting`, `crowded`, `held` | `runnable`, `needArchive`, `needRoom`, `answerBytes` |
| | `replies`, `pending`, `carry` | `afterNextSave`, `afterThisSave`, `relog` |
| `replica` | `Tidy`, `Untidy` | `Resnapshot`, `NeedsResnapshot` |
| | `Connection.Tend`, `Laptop.tend`, `converse` | `Tick`, `service`, `sendMessages` |
| | `judge`, `verdict`, `misfit`, `remake` | `checkOutbox`, `outboxCheck`, `mismatch`, `replacement` |
| | `patience`, `usual`, `lateness` | `pongTimeout`, `rttTimeout`, `pongDelay` |
| `recovered` | `stock`, `numbering` | `multiset`, `interner` |
| `client` | `place`, chores, `Disk.tidy`, `Disk.adopt` | `logEnd`, maintenance, `foldAndTrim`, `foldTailsOf` |
| `delta` | `tidy`, `around`, `shortest` | `slideGaps`, `eachGapAndMatch`, `myers` |
| `blocks` | `place`, `squareUp`, `bulk` | `nesting`, `makeRectangular`, `markBytes` |

## How we know that nothing changed

The simulator hashes each run. Seeds 1 to 200 gave the same hashes before and after, and no golden sample changed.

These are the medians of five alternating runs in `text`, with their ranges, on a shared machine. They show no slowing, and
are too noisy to show a gain.

| benchmark | before | after |
| --- | --- | --- |
| `Keystroke` | 1.78 µs (1.51 to 2.09), 14 allocations | 1.58 µs (1.51 to 1.69), 14 allocations |
| `OverlappingComments/1000` | 278 ms (266 to 300) | 273 ms (226 to 292) |
| `Cut/Compact` | 6.07 ms (5.84 to 6.38) | 5.91 ms (5.38 to 6.94) |

`Cut/StartCut` gave no figure, on either side. Its untimed setup is far longer than what it times, so it needs a fixed
count, such as `-benchtime 20x`.

## What was left

- **The public surface hardly shrank:** only `Doc.Era` went. `text` still exports what only our servers use, such as
  `Weight`, `Pieces`, `NextStamp` and `Inspect`, and `blocks` what only our converters use. Hiding those means moving the
  engine to an internal package behind a wrapper. That was not tried. The package comments say what an application can ignore.
- **Nothing was replaced by a library.** The candidate was the diff in `delta`. Another algorithm would give other
  patches, and this work was to change no behaviour. `delta` and `recovered` each have their own longest increasing chain.
- An owner's `Session` has a table of its states, but no field that holds the state. `Connection.since` still has two
  meanings.
- The encoders, `delta`'s JSON and alignment, and `blocks` got names and one step on a line, but few new explanations.

## The outer parts

A second stranger read parts of the JavaScript package, its engine, the API and the command, for twenty minutes.

| where | was | is |
| --- | --- | --- |
| `web/internal/engine` | keep, keeper, thread, five `tend`s, `travel` | checkpoint, `checkpoints`, `sessionState`, a name for each job, `applyStep` |
| `web/src` | `Owner`, `isOpen`, `settle` (for repairs) | `Client`, `hookDecides`, `storesRepairs` |
| `internal/api` | visitor, places, wire, patience | `virtualLaptop`, `semaphore`, `pipe`, `stepTimeout` |

The worker's queue of writes became a class, `DiskQueue`, so that it can be tested. That showed the first three of these
bugs. Each has a test that failed before its fix.

- Under Node, two copies that were kept aside in the same millisecond had the same key, and one was lost.
- While the disk was full, only the last copy of a manuscript was remembered for later.
- If removing a manuscript failed and it was opened again, its writes were dropped in silence, and never acknowledged.
- `stet import` could skip a change: export, edit, import, restore the old version, export, and make the same edit. The new
  export had the old one's version, so `FILE.stet` still seemed to hold. An export to a file now removes that record. One
  that is redirected from the standard output cannot.
- A token with neither a subject nor grants could share a link that never asked the access hook again. It is now refused.

**Seed 1024.** The random test of tracked changes depends on timing, so a seed is not one history. Of 18 runs of that seed
with every patch logged, two showed a letter twice. In the first, one offline patch struck some table cells and suggested
their text elsewhere: a suggested move, which needs no concurrency to show both halves. In the second, an offline writer
inserted the copy and settled it while two others settled the struck original. So exempting moves was right, but it was
too wide: a letter that a bug had copied would have been exempt too. Now an edit that inserts a letter again must also delete
or strike the original, and no letter may show more often than it was inserted.

**Seed 1120.** A longer run then reported three lost letters, and two of ten traced runs of that seed did the like. Both
times the referee was wrong. The letters were typed inside a range that somebody else was striking, and so were struck too.
That suggestion was rejected; later the same author suggested it afresh, and it was accepted. The referee had counted only
the second suggestion, and so took the two verdicts for a conflict, in which keeping must win. It now counts the first too.

**`make suggestions` has still not run whole.** On two busy cores its 1,000 single-writer histories passed in 836 s, in a
process that grew to 2.2 GB, and then time ran out. Its other parts were run separately: concurrent seeds 1000 to 1199
passed, apart from 1120 as above, and the copy edit ended at 1.004 times the floor.

**Not read:** most of `convert` and `versions`, the binding's reader and codec, the Yjs import, and most of `cmd/stet`. The
Go among these only had its assignments put on lines of their own. `Manuscript.saved()` still never settles if the
manuscript is closed first; its comment now says to wait for it.

## The renames of 1.4

A review of the design listed the words that still meant two things, or had to be learnt. [Tidying for 1.4](tidying-1.4.md) has the method, and what was left.

| package | was | is |
| --- | --- | --- |
| `manuscriptlog` and its users | `Archive`, and fields of that type; archive.go | `StoredLog`; stored_log.go |
| | a backup's `Mark`, `Marks`, `MarkID`, `InheritedMark`; marks.go | `BackupPoint`, `BackupPoints`, `BackupPointID`, `InheritedBackupPoint`; backup_points.go |
| | `MarkEntry`, `CostlyMarks`, `EarlierMarks` | `PointEntry`, `CostlyBackupPoints`, `EarlierPoints` |
| `owner` | `needArchive` | `needStoredLog` |
| `partition` | `Marker.Mark` | `PointLogger.LogPoint` |
| | `beat`, `strike` | `groupCommit`, `start` |
| `store` | `Convoy`, `Seat` | `Batch`, `BatchEntry` |
| | `Trail` | `ReadSet` |
| `raftstore` | the steward | the placement controller, `controlPlacement` |
| `archive` | knock, `scout`, `scout.probe` | challenge, `poller`, `poller.askAgain` |
| `manuscript` | `doze`, `dozes` | `skipTicks`, `skipsTicks` |
| `text` | `trails`, `followTrail` | `recentStamps`, `noteRecent` |
| `versions` | `trail` | `patches` |
| | package `backup/repository` | package `repository` |
