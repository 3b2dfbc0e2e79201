# Verdicts as Hides

**Question.** How does a verdict drop text, so that a co-editor who keeps it meanwhile wins? And what becomes of the verdicts that are stored?

Until 1.1 a verdict put the mark `dropped` on the text, with a fingerprint, and editors swept it away two rounds of cuts later. That lost
words in three known ways (WB6, YG1, YA3), undid offline edits in a fourth (XE1), and gave programs "colourcolor" for an accepted
replacement. Each was a race between the sweep and something that made the fingerprint fit, or not, again.

Now a verdict that drops is a Hide with a flag, and whatever shows that somebody wants the text is a Keep with the flag: taking the
suggestion off, undoing it, or typing inside it. The rules are in `internal/view/suggestions.go`, so every client has them.

- **A Keep takes in its block's marker.** Accepting the deletion of a whole heading drops the heading's own marker, which was never
  suggested. Under the fingerprint, marker and words were one run. With a Keep of the words alone, the heading came back as a paragraph.
- **A verdict that crosses a Keep on its way to the worker is left out.** The engine has seen that Keep, so the Hide would beat it,
  though its giver never saw it.
  The opposite crossing lost words in a third of the runs of one random history: the page kept text that the engine had just hidden, so there
  was nothing to write a Keep for. A page's verdict now brings along the text that it keeps. And text that was hidden and kept again on the way
  counts as changed, since the page is not told which of its marks did.
- **Suggesting one's own insertion anew,** as merging cells does, drops the first copy as a verdict would, and not as a deletion.

One thing differs from 1.1. Words typed offline in a passage that was only suggested and accepted afterwards used to bring the whole
passage back, by spoiling its fingerprint. Now they stay by themselves, struck out.

## Stored verdicts

The plan was for the service to convert them at each manuscript's first cut. Laptops do it instead (`internal/replica/verdicts.go`):

| | the service converts | the first writer to catch up converts |
| --- | --- | --- |
| a book that nobody edits | is never cut, so needs a pass over the library | reads as before |
| an upgraded laptop that is still offline | shows settled suggestions again | reads as before |
| its own unsent verdicts | it needs the conversion too | the same code |
| code that stays | the Go reading, for old versions | that, and `web/src/suggestions/dropped.ts` |

It must catch up first, since an edit that 1.1 has logged keeps text without any Keep. For the same reason a laptop that opens an old outbox
first adds a Keep for each edit in it that kept something. `TestVerdictsOfEarlierReleasesBecomeHidesAndKeeps` plays both orders.

The price is that until some writer syncs, a reader's `text()` has the dropped words, as it had in 1.1.

## Suggested moves

A suggested move used to strike the passage and type a copy, so offline edits stayed in the struck text, and went with it (WB10). Three ways
were weighed, and only the last was built.

| | edits by those who have not seen the suggestion | edits at the new place | what else must change |
| --- | --- | --- | --- |
| a mark on the passage, and a placeholder | follow | cannot be made | every editor, export and import must draw the placeholder |
| a copy at the new place, and accepting moves the original | follow | are left in the copy | nothing |
| **the original moves at once, and the struck text is the copy** | follow | follow | rejecting must move it back |

The last reads exactly as a deletion and an insertion always have, so Word files and the rules for blocks are untouched. It is made by a second
edit that swaps the two texts, and is undone with the first. Rejecting first swaps back (`web/src/suggestions/moves.ts`).

Words are paired block by block. At first markers stayed where they were, since the rules by which a verdict gives back styles and containers are exact and rest on them. So an offline change of a
block's style stayed behind. Now a block that is moved whole takes its marker along. Those rules did not have to change: rejecting first moves the marker back and leaves a new one in its place, after which
the text reads as before, but for the style. A verdict that is given in Word knows nothing of the pair, and so settles it as a deletion and an insertion.

"While you were away" listed such a move as moved, reformatted and added, since marks had been set and removed again. Comparing all formats would cost a Delta of the book for each change that a closed
manuscript gets. So a reading notes only which characters have a suggestion. One that is made and settled unseen is then no change, and a move's struck copy is not new text.
