# GC2: the test of concurrent suggestions lost a letter, or copied some

**Found by** the tester of the release's own checks. Seed 0 ended without a letter in 2 of 230 runs. With [GC1](GC1.md)'s fix it lost none in 421, but in 2 "an edit has copied letters".
Its three laptops race, so a seed does not fix the history. A copy of the test that logs each laptop's changes was run until it failed.

## The copied letters: a real bug

It showed once in 242 runs of seed 0. Ben typed in a note that Cy took away meanwhile, and Ben's words outlived it, as they should. Then Ben pasted a reference to that note.
His page put the note back as it had last seen it, with those words, which were so in the book twice. Two writers can meet this in plain use.

**Fix.** When a note goes, the page remembers it without the letters that stay (`footnote-memory.ts`). Those are followed through the manuscript's own change, since a transaction that shows one may replace whole blocks.

**Test.** "a note comes back without the words that outlived it", in `web/test/revived-notes.test.ts`. It needs no race.

## The lost letter: the referee was wrong

GC1 was the first guess, since 663 runs with its fix lost none. But 5 of the next 813 runs of seed 0 did, and 1 of 549 histories with other seeds. All six are one story:

1. A writer suggests a move, so its words show twice, once struck.
2. With *Suggest* off, the same writer types over a letter at the new place, or erases it.
3. One writer accepts the move, and another rejects it.

The letter is gone, as [the documents](../../docs/features.md) say: a rejected move goes back with its edits, and keeping does not cancel a deletion that was made by hand.
The referee took a letter for erased only once no copy of it showed, and the struck one still did. So it wanted the rejection to keep it. The test of one writer has had that rule all along.

**Change.** The referee now also counts as erased a letter that is struck in one place, and that a writer with *Suggest* off deletes in the only place where it stands.
The seeds, the workload and the assertions are as they were. A new test without a race pins what the product does there, for both verdicts.

**Second reader.** A model that had no part in the change read the five logs, and agreed that the referee was wrong. It found that losses by a merge, a verdict, a cut or a suggested edit are still caught.
It noted a small blind spot: the referee does not check that the two copies are halves of one move.
