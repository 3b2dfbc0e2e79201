# Work in proportion to bytes

**The problem.** At ef7d407, 2 MB of edits could freeze every co-editor's laptop, and 74 kB of nested comments could take
gigabytes to read. An edit of ten bytes can name 100,000 characters, so its size says little about its cost.

## Making operations cheap

| attack | what it cost | what changed |
| --- | --- | --- |
| delete the same dead span again and again | a visit to every tombstone, each time | The document remembers deleted names in aligned blocks (`text/erasures.go`, b46461b). |
| mark a long range again and again | a visit to every run, each time | The marks of one commit are held back and painted in one pass (`text/held.go`). |
| nest thousands of comments | a reading that lists every comment on every stretch | See below. |

What could not be made cheap is charged for. `Ledger.Cost` estimates an entry's cost without the text, and the owner slows
down a subject that spends too much (21962c6).

## A wrong turn: hiding marks for everybody

A Delta of 3,000 nested comments has nine million entries, whatever the engine does. The first answer (21962c6) was that
every laptop shows at most 64 marks on a character. The audit failed at once, and rightly: that is a wrong reading. Worse,
undo and the fallback write back what they read, so they would have removed the hidden marks for good.

Now (ae3b38b) readings are exact unless a display asks for a limit. Our editor asks, and says when the limit hides
something. All that writes back uses an exact reader. `Marks` lists each mark once, and is small however they overlap.

That made formatting slow under a crowd, as undo read every mark to invert one. It now looks up only the keys that change.

It also left a trap. A laptop with an offline edit, in a book that was buried in comments and then restored to a version,
could not read its own copy exactly, and so refused the fallback for good. Only the current text has to be read exactly.
The laptop's own paragraphs may come back with fewer marks, and now do.

## The search for the worst

`bench/costs` breeds plans of edits, and plays each through a real owner and a real laptop that has the editor's limit.
Three searches of 8 minutes, on one core each of a busy machine, tried 1,568 plans:

    go run ./bench/costs -for 8m -seed 1

| the worst found, for each byte accepted | seed 1 | seed 2 | seed 3 |
| --- | --: | --: | --: |
| the owner's time to order it, µs | 0.12 | 0.09 | 0.11 |
| a laptop's time to follow it, µs | **31** | 14 | 4.9 |
| that time, over what the owner charged | 6.2 | **7.9** | 3.2 |
| time to read the result, µs | 0.19 | 0.24 | 0.03 |
| time to cut it, µs | 1.5 | 1.0 | **4.7** |
| memory held, bytes | 142 | **148** | 72 |

Each divides by the bytes plus 30 kB, so that tiny plans do not win. The worst plan took 2 s for 34 kB: single marks, each
in its own push, over text that is under hundreds of others. A plan is stopped at 2 s or 300 kB, and that cost grows with
the square of the marks, so larger plans are worse still for each byte. The charge grows with them, but can be 8 times too low.
Such a writer can make the attacked book slow for its co-editors. Their other manuscripts go on, as work is done in slices.
