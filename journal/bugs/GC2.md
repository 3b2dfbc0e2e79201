# GC2: the test of concurrent suggestions lost a letter, or copied some

**Found by** the tester of the release's own checks. Seed 0 ended without a letter in 2 of 230 runs. With [GC1](GC1.md)'s fix it lost none in 421, but in 2 "an edit has copied letters".
Its three laptops race, so a seed does not fix the history. A copy of the test that logs each laptop's changes was run until it failed.

## The copied letters: a real bug

It showed once in 242 runs of seed 0. Ben typed in a note that Cy took away meanwhile, and Ben's words outlived it, as they should. Then Ben pasted a reference to that note.
His page put the note back as it had last seen it, with those words, which were so in the book twice. Two writers can meet this in plain use.

**Fix.** When a note goes, the page remembers it without the letters that stay (`footnote-memory.ts`). Those are followed through the manuscript's own change, since a transaction that shows one may replace whole blocks.

**Test.** "a note comes back without the words that outlived it", in `web/test/revived-notes.test.ts`. It needs no race.

## The lost letter: not seen again

With GC1's fix, 242 more runs of seed 0 lost none, and nor did 548 histories with other seeds. Freed memory is the likely cause, but that is not proven.

One other seed, 2094, ended without a letter, and the referee was wrong. Ann had erased it outright in the new place of a suggested move, and a rejected move goes back with its edits.
The referee misses such an erasure while the struck original still shows. The test's seeds and checks are as they were.
