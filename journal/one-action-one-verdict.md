# One action, one verdict

**Problem.** Testers lost or doubled words in some twenty ways with suggested moves, tables and footnotes. One action was stored in several
places, and what belonged together was guessed from equal text, or not at all.

**Decision.** Each action records what ties its parts: a cut names the words that it strikes, a move has an id, a cell names its column and a
reference its note. `web/src/suggestions/ties.ts` gives tied suggestions one verdict. One guess is left, for files and suggested imports, which
record nothing: a whole paragraph that one author strikes and inserts at one time is a move.

Six laws were written as random histories of two editors (`web/test/laws.test.ts`). These are the failures in 100, from the first prototype:

| law | before | prototype |
| --- | --: | --: |
| 1. Reject all gives the original, for writers apart | 11 | 9 |
| 2. Accept all gives what the edits would have | 1 | 1 |
| 3. Verdicts on moves leave each letter once: two apart; card by card; while a co-editor types | 25; 6; 68 | 0 |
| 4. Typing follows its letter: merged before the verdict; after it; typed at the new place | 56; 7; 13 | 0 |
| 5. Cells keep their rows and columns: added and moved; deleted too | 14; 16 | 0; 1 |
| 6. Each reference has one note: plain; suggested | 14; 7 | 0; 2 |

Law 5's last failures needed [empty cells](mending-after-a-merge.md), and law 6's one verdict for a note's insertion and deletion.
Law 1 is [still broken for moves that overlap](bugs/SM1-overlapping-moves-come-back-out-of-order.md). Law 2 can still differ in how list items nest.

**What lost.**

- *Mark the original, insert a copy, and move on Accept.* It was built. Law 1 held in all 200 runs, but a correction made offline at the new
  place was left behind in 98 of 100. Only one of two copies can be the real text, and it must be the one in which people type.
- *Never delete a note, and hide it when reading* (argued). Stored notes without a reference would vanish, and deleted words would never be erased.
- *Put a note back after a cut too* (argued). The paste would then bring it a second time, and co-editors' edits would follow the wrong one.
