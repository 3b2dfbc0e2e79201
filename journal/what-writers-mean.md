# From a writer's actions to edits

## The problem

Replicas agreed with the replay, and the text was still wrong: "100" became "1000" after two undos. The fault was in which edits a laptop
writes, so no test that compares with the replay could see it. A tester of the engine found 24 such cases (EG1 to EG24).
`internal/lab/player/laws_test.go` now states what writers mean as laws, which need no oracle.

## The rules

There is no new kind of edit. Testers then made us change how [moves rank](ranking-moves.md) in rule 4, and how [bold ends](bugs/EG8-bold-spreads-over-a-new-chapter.md) in rule 2.

1. **Every deletion hides,** Backspace too.
2. **A mark stops at its block's end, and a removal ends as its mark does.** A mark on typed text ends on a *fence*, a character that is typed and deleted for it.
3. **Absent words belong to the text on their left. An absent block does not.** Absent is hidden or moved away.
4. **An undo cancels a move,** by releasing its text. So a move no longer releases earlier ones, and outranks them by its size.
5. **Undo and paste go by identity.** They reach hidden text, and what was typed under a mark.
6. **A Hide claims the size of one unbroken passage.**
7. **A correction goes inside what it replaces,** between two words if it can.
8. **What a range cannot say, the later laptop mends,** as it does [ties](mending-ties.md).

| histories that break the law | 1.2, of 5,000 | first version, of 5,000 |
| --- | --: | --: |
| undo and redo retrace | 55 | 0 |
| undone typing or deleting leaves no trace | 150 | 0 |
| nor does an undone move | 979 | 200 |
| nor does an undone format | 148 | 51 |
| an undo commutes with a move of something else | 283 | 0 |
| cut and paste merge as a move | 194 | 0 |
| whole words stay whole | 34 | 4 |
| different paragraphs do not affect each other | 231 | 4 |
| a correction follows a move; a mark | 1,097; 1,033 | 0; 0 |
| deleted words stay deleted when their paragraph moves | 596 | 0 |

    STET_BUGS=1 go test ./internal/lab/player -run Laws -laws 5000

With the mends, in 2,000 histories each, 79 break the law of undone moves (EG11) and 13 that of undone formats (EG14). One broke that of paragraphs: bold on moved words
reached a new paragraph at their old place, which is fixed. None breaks any other.

## Costs

| stored bytes, `stetlab book --scale 0.05` | 1.2, at most | now | 1.2, at rest | now |
| --- | --: | --: | --: | --: |
| `--away` | 29,742 | 30,100 | 13,956 | 13,954 |
| `--hard 10` | 151,928 | 154,443 | 28,781 | 28,885 |

The rules were measured apart on the first version, with `--away`.

| stored bytes | 1.2 | rule 1 alone | rules 1 to 7 |
| --- | --: | --: | --: |
| the book at its largest | 29,742 | +0.5% | +2.1% |
| the same, if short deletions are made key by key | 28,567 | +7.0% | +12.3% |
| the book at rest | 13,956 | +0% | +0.3% |
| one paragraph moved to and fro 1,000 times | 1,119 | | 5,822 |

With the later mends, of which one notes rival formats, `--hard 10` takes 158,288 bytes at most and 29,066 at rest.

A fence is two more edits. A book now stays loosely packed for ten minutes after a Backspace, as it did after any other deletion.

## What failed

- **A move that leaves the gap after a block's last words** (a new kind of edit, in the first version). It kept new paragraphs out of the move, but left the
  "s" of "words" behind, and all typing at the ends of a suggested row's cells. The browser's tests showed it. Moving that typing afterwards would not follow an undo. So the move takes the gap as before,
  and a mend releases the new paragraph, which commutes with an undo.
- **A new kind of end for bold, which takes words but no marker** (on paper). Whether a letter is covered would depend on whether a marker stood before it when it was typed. Cuts forget that, and erase deleted markers,
  so a late mark could not be exact. A mend carries the mark on instead. In a text that does not start with a marker, bold grows exactly as in Peritext.
- **A removal that always stops at its last character.** If the mark went on, the gap kept it, and a co-editor's typing there was struck out with a suggested move. The laws of suggestions showed it.
- **Always typing after hidden words.** Such typing did not follow a move of the letter before it. Now it does so only at the end of a correction. Telling that by stamps made a laptop's edits depend on what cuts had kept.
- **A replacement after the last old character.** It was then outside every link or comment that ends there: the two laws of corrections broke 1,274 and 2,520 times.
- **Never undoing by position.** After the grace an undo types a copy, which is in no earlier move. From then on that writer's older steps go by position.
- **Treating the new edits as any others.** A fence counted as a key and a deletion, so the version before "select all, type x" had the x. A full book refused the mark that goes with a Hide, a commenter's fence
  would have been refused, and co-editors' watchers saw it. The search for versions also took hidden characters for length, and missed the loss of a short text.
- **Our guess that rule 3 made kept words stray** (12 of 2,000). In all twelve short histories that were read, both neighbours had been moved away, and the word stayed where it would have had it never been hidden.
  The test now excuses just that, and allows no other stray within the grace, where it allowed 1%.
- **A mend that took a record with no name for the words' origin.** Whether that is kept depends on the pins, so one random history wrote another mend under another policy. It now passes over those.
