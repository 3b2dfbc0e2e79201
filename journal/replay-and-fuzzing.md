# The replay, and what fuzzing against it found

## A specification that can read a book

The plain definition walks the whole tree at every cut and tries every mark on every character. For 9 million
characters, 200 cuts and 250,000 marks I estimated minutes and days, and did not try it. The replay keeps the tree,
since that is the definition and the engine has none, and also keeps its order written out on pages of 512 characters.
A cut shares the pages that have not changed. Two characters never swap places, so one tree serves every reader, whatever
edits it holds. The plain definition stayed, as the replay's own test. `stet verify` takes 10 s and 1.2 GB for the
full-size history of 2.5 million edits.

At first (fa706f5) siblings were a linked list, and I guessed that nobody would type 100,000 times at one spot. The
engine's tests did: 200,000 inserts took a minute. Siblings are now sorted, and new text goes before its next lower sibling, not after
the subtree of the higher one (3c09bb2): 100,000 take half a second.

## Making random histories bite

Switching off retention roots was the hardest flaw to notice. The first generator needed 169 histories, and a second,
with shorter histories and more deleted boundaries, needed 360. A root needs text that is typed, marked and deleted
while a laptop is away, and the other laptops' pins must move past it. With a move that does just that, and laptops that
confirm promptly, 43 of 2,000 histories misread. For the other four flaws it is 345, 16 (1,631 more fail loudly), 194
and 320 (745 more).

The first check for disasters said that no patch may remove a letter that nobody deleted. That was wrong: a salvage may
move a letter by deleting it and typing it again. After a disaster the letter must now be back by the end; in honest
histories the first check stands.

## What it found

No wrong reading, and four faults in the protocol. Each has a story in `internal/player/testdata`.

| history | fault | story |
| --- | --- | --- |
| honest 119757 | an ask that arrived after its laptop had left took a pin for ever | `leaving-voids-earlier-asks` |
| disaster 1383 | a retired laptop that was granted its old cut again, and missed the answer, asked for ever | `salvage-retired-and-answer-lost` |
| disaster 14020 | after a stale hello, a laptop pushed into a gap for ever | `stale-hello-after-parting` |
| disaster 29207 | entries from before a rollback could continue the new log | `stale-entries-after-rollback` |

The first needed 120,000 histories, so the long run earns its keep. After that fix, at 2cf033e, seeds 0 to 999,999 passed
under all three policies: 164 million steps, 10.5 million readings under `pinned`, in 215 core-minutes.

## Sizes

`make sizes`, seed 1, in bytes. The floors are 242 kB and 1,137 kB under zstd, which block sorting beats.

| script | at the end | × floor | most on the way | second half |
| --- | --: | --: | --: | --: |
| marks come and go | 169,782 | 0.70 | 192,747 | 187,248 to 192,747 |
| the same, one laptop away | 171,825 | 0.71 | 292,367 | 286,685 to 292,367 |
| every mark visible | 810,073 | 0.71 | 863,904 | 151,246 to 863,904 |
| the same, one laptop away | 812,171 | 0.71 | 874,897 | 165,603 to 874,897 |

With every mark visible the marks themselves pile up to the end, so those rows are not flat. No dead record is left in
any row. One play takes about two minutes, half of it in undoing the block sort: in a stepped script every laptop misses
every cut, and loads the snapshot.

The million was run again at 4d9706a, after the last change to the engine and the protocol: seeds 0 to 1,000,079, each under
all three policies. All passed.
