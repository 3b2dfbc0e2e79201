# The audit of moves, receipts and history ids

**Question.** Does 1.2 keep [the promises](../audit/promises.md) on real processes, now that text can be moved, hidden and kept?

The auditor wrote none of the code that it checks. The machine had 32 cores and a load of 40 to 400 until the last round.

## What the audit had to learn

**A second replay.** `stetlab audit` must share nothing with the engine, so it has its own decoder and replay of moves, Hides and Keeps.
Their author did read package `replay` and the encoders, as the documents came later. So they catch the engine's mistakes, and not the specification's.
Rules on letters that occur only once cover some of that: a deleted letter may show again only if somebody kept it, and be typed again only if it had no name left.

| option | |
| --- | --- |
| Ask package `replay` | It is the engine's own judge, and cannot read a prefix of the log with somebody's unsent edits by stamp |
| Only follow letters | It misses order and formatting, which are what a move can get wrong |
| **Extend the audit's replay** | 300 lines. It agreed with all 3,062 readings of its first run |

**The checker was too slow for that.** It took over four minutes for 8,202 readings, as each one went through every character that had ever been typed.
Now 32 neighbouring readings share a replay of only what any of them can show: 3,062 readings take 20 s. Violations are planted four at a time.

**Whole imports.** `stetlab calls` used to allow a part of an import in a reading. That is now a violation, and is planted. `stetlab audit` has a manuscript
to which files add three scattered paragraphs at a time, while a laptop moves others, also across a restore.

**History ids** needed no new rule. Equal positions must already read alike through seven disasters, and the wire's new entries must decode.

## Bugs

| found by | what | state |
| --- | --- | --- |
| reading two changes side by side | A commenter's laptop mended a tie in `NAME/comments` with a move. The owner refused that, and so all its later comments | fixed |
| random imports, each repeated at once | 14 of 82 merged imports got 412 as "imported before". With only words changed by the co-editor it was 6 of 96, and 0 of 74 in 1.1 | fixed: 0 of 107 |
| moving one paragraph down and back | Each move had two more ranges than the last: 2,043 at the 1,024th | fixed: 2 at the 1,600th |
| `audit-recovery` | A tab's deletion or link was lost if it crossed a Go laptop's move, 42 times in a run. Pages still rebased by position then | gone once they read edits by id |
| a tab of 1.0 beside a new one | They took each other's edits, and the test of that had been deleted | they refuse each other |
| reading deleted tests | TV4 had lost its test and its known issue, but not been cured | fixed |
| the upgrade by hand | The steps left a scheduled backup on the old binary, where it fails | a step says so |

One thing is left. An old tab that inherits the engine cannot read the new database, and holds on to the lock. Until it is closed, new tabs say that the
database is of another version. Nothing is lost.

## The auditor's own mistakes

- **A later paste need not show just what was cut,** since co-editors' edits come along. Only a paste straight after its cut is now compared, and only that may not type a copy.
- **Mended ties** are edits that no typist made. The first run called them forged. Laptops now report them.
- **Eight hiders.** The replay counted every laptop's unsent Hides towards that limit, and so hid what an offline laptop rightly showed. It now counts what the reader holds.
- **A Keep that was never logged** reopened closed text in the replay, so `small` expected too much.
- **A tab is not always a prefix of the log.** An update that crosses its typing may leave that passage to the next update, so that a held key starves nobody.
  Four readings of 240 were such mixtures. In the one that was traced, the tab still showed two letters around its caret 560 ms after their deletion was logged.
  Waiting for three round trips to the engine was a wrong guess: 20 of 280 failed. A tab is now read after its second update since its last edit, or after ten quiet round trips: none of 252.
  **That is weaker than before,** when any acknowledged tab could be read. Last readings are judged as they were.
- A probe took format 4 for an unknown one, and a planted deletion had been undone.

## By hand, on real processes

All of these held.

| what | how much |
| --- | --- |
| Upgrading real clusters of 1.0 and 1.1, one after `kill -9`, with unsent edits, old files and an old disk; then restoring the old backup | 2 clusters |
| Verdicts of those releases, saved or unsent, against keeps, typing and imports, in four orders; once across a restore | 3 × 44 cases |
| Files in three formats that move, change and delete paragraphs, against offline edits and a co-editor | 250 cases |
| Old disks and restores to any earlier point of `stet serve`, among edits, moves and imports: no word lost, and none doubled without a notice | 72 histories, with up to five disasters |
| Late merges after a restore, with moves, undos and an offline co-editor: no word lost | 80 cases |
| Cutting, pasting, undoing all and redoing all in Chromium, a third of it with *Suggest* | four minutes of random sessions. One stopped at a table with empty cells that the test's own picture lacks; it seems to be the padding of short rows |
| An undo after 590 s, with 3 cuts and with 38, and with the server killed every three minutes | exact |
| Deleting and undoing 2 million characters under 5,000 offline edits; 5,000 moves; 3,000 nested ones | |

## The runs

Commits are named by what had just landed, since rebasing has changed their hashes.

| code | run, seed | result |
| --- | --- | --- |
| receipts | `audit-operate`, 101 | no violation in 535,326 edits; stopped while it planted |
| moves in the Go client | `audit`, 104 | **failed**: the auditor's mistakes on pastes and ties |
| the same | `audit-restore`, 102 | stopped, for the same reason |
| mended ties | `audit`, 105 | no violation in 418,463 edits; **failed** to catch the planted deletion |
| terms kept for good | `audit-recovery`, 106 | twice did not start, from a stale build and a wrong directory |
| the same | `audit-restore`, 107 | **failed**: only the probe of format 4 |
| labels | `audit-recovery`, 106 | **failed**: tabs' edits lost to moves |
| views in the browser | `audit-recovery`, 108 | **failed**: eight hiders, and four mixed readings |
| the same | `audit-calls`, 109 | five passed. `retire` had only the recovered paragraphs that it may. It, `faults` and `members` **failed** to find a place for 7 to 14 planted errors, at a load of up to 400 |
| a move as one entry | `audit-recovery`, 110 | **failed**: 20 mixed readings, and the Keep that was never logged |
| suggested moves | `audit-operate`, 111 | **failed**: only that Keep. All 8,757 readings agreed, with 746,062 edits and 290,454 closed characters |
| the away report | `audit-recovery`, 112 | passed |

An error is now planted wherever no *earlier write* is unanswered. On the record of `members`, that left three of the seven without a place.

## The last round

It ran on 5258209b, side by side and beside a full run of the checks, at a load of 200 to 630. **That was a mistake.** Laptops type until
a run's faults are over, so slow runs made records of 2 GB, which the checker could not finish in the time left. It must be repeated on a quiet machine.

| run, seed | result |
| --- | --- |
| `audit-browser`, 113, on 82f0bb1f just before | passed: 542,790 edits, 271 faults, 790 readings of tabs |
| `audit-publisher`, 209 | passed |
| `audit-restore`, 203 | **failed** one time limit: a paste of 1 MiB was not saved within 90 s. No other rule was broken, through 318 faults |
| `audit-calls`, 202 | five passed. `retire` had only the recovered paragraphs that it may. It, `faults` and `members` **failed** to plant 3 to 8 errors. Two were planted and missed, a stale export and a lost version; why was not found |
| `audit-calls`, 212: `faults`, `members` | no violation; **failed** to find a place for 2 and 1 planted errors |
| the older harness that `stetlab calls` grew from, 207: `faults`, `members`, `restore` | **failed** to plant, and 7 times "a laptop does not show its own acknowledged edit". Its judge lacks the rule for a deletion that a kill took back. Ours finds no violation in the same two records, and the three letters that were traced had such a deletion |
| the same, 217: `faults`, `members` | no violation; **failed** to find a place for 12 and 3 planted errors |
| `audit-browser`, 204; `audit-recovery`, 205 | **no whole verdict.** Judged by manuscript, as far as that got, Go laptops' readings and tabs' last readings agreed. **18 of 948 earlier readings of tabs did not, and were not traced.** The wait for a tab's updates may be too short at this load, or a tab may show a wrong text for a while. Two more showed a letter that their tab had deleted. A move that no Go laptop made had kept it 0.1 s later, so that is probably a rescue which `broughtBack` does not know of |
| `audit-operate`, 201 and 210 | **no verdict.** The first was stopped, after ten minutes without a fault; the second was stopped before it was judged |
| `audit-members`, 208; `audit` | stopped; not run |
