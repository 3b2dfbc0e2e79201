# Moves, Hides and Keeps in the engine

A move or an undo used to type its text anew. In a book that was restructured while laptops corrected it offline, none of 163 corrections
ended in the right place. The rules that replace that were fuzzed in a model first, one record to a character. This entry is about what changed on
the way into `text`, where a book has to open in milliseconds and any writer may be hostile. [What Hides cost](what-hides-cost.md) has the bytes.

## Where the engine departs from the model

| the model | the engine | why |
| --- | --- | --- |
| A move is a slot and then a mark for each piece and release: up to 365 edits. | It is one edit. | Nobody sees half a move, and the watcher gets one patch. No mark can name a missing slot or give one two sizes. Only the Move writes its pieces and every release outranks it, so a cut drops releases at once and keeps no stamp for a piece. |
| An undo names its Hide's stamp. | It names the Hide's replica. | An honest replica has one standing Hide on a character at most. A stamp for each Hide would have had to stay with every tombstone. |
| A Hide lists each Keep that it has seen. | It lists the last of each writer. | Typing inside a suggestion writes a Keep for each key. Now a writer's later Keep replaces its earlier one. |
| Of two texts for an erased character, the greatest wins. | The first in the log does. | Otherwise an unsent Keep could beat a logged one, and a run would need two contents. Only forgers differ anyway. |
| The grace is three cuts. | It is three that are not early. | A busy book is cut every few seconds. The owner says in the entry whether a cut counts, so the replay still needs no clock. |
| A move takes each slot in its passage. | One that holds nothing with a name starts no piece. | A paragraph that was moved to and fro took all its old slots along: 2,043 ranges at the 1,024th move, and now 2. Asking whether it holds anything at all made edits depend on the compaction policy. |
| Any number of Hides stand on a character. | Eight can be undone, and the rest merge. | See below. |

Deriving "early" from the times of the cuts, in periods of 300 s, would have needed nothing in the ledger. But then every history with a cut would
need the flag, and the grace would run from 10 to 20 minutes. The ledger has to know anyway when a quiet book still has hidden text. So it
counts the cuts that are left, and a cut is early only while some are.

The price is that a quiet book is cut four times after its last Hide, and once more when its laptops have confirmed. A deletion caused one cut. Either keeps it in memory for about ten minutes.

## The reading order

The tree stays in stored order, so merging and compaction are as they were. Pieces are marks of a type that no edit can give, with keys that sort
by which move wins. The reading order is a cache: the *stretches* that one piece holds, with their sizes in two Fenwick trees, one for each order.
Each run has the number of its stretch. A slot is a stretch, and the gap after it always starts another, so typing never changes what stretches there are.

| option | a move | why not |
| --- | --- | --- |
| a balanced tree of stretches, changed in place | O(log n) | A release can hand text to any other slot or to none, and can end a cycle far away. Each case needs its own code, and a rebuild as its fallback. Not built. |
| **rebuild when next read** | one pass | A long mark costs a pass already, and the service charges for that. A server or a loader never reads between moves. A Batch defers moves as it does marks. |

A patch cannot say that text has moved. It retains the heaviest chain of stretches that are in order both before and after. `Replace` used to keep the first match
that it met, which after a move from the start to the end would have sent the whole book again. It now uses the same chain.

`go run ./bench/engine moves`, on the full-size book. The machine was busy, so each time is the best of 31 or 40, taken in turns.

| | marks come and go | after 5,000 moves | all marks visible | after 5,000 moves |
| --- | --: | --: | --: | --: |
| stored | 168 kB | 212 kB | 714 kB | 763 kB |
| a key and its echo | 0.83 µs | 0.88 µs | 1.09 µs | 1.06 µs |
| a key in a new place | 1.6 µs | 2.6 µs | 3.7 µs | 4.4 µs |
| open and read what the service stores | 31 ms | 45 ms | 123 ms | 174 ms |
| open and read a laptop's snapshot | 4.6 ms | 18 ms | 78 ms | 107 ms |
| a move, with a watcher (median) | 0.4 ms | 3.6 ms | 6 ms | 11 ms |

The aim was a quarter more at most. A key meets it, because the last stretch used keeps its starts and puts off updating the sums. **An opening does not.**
Those moves make 15,600 stretches, and double the 10,500 runs of the book whose marks come and go. The profile is flat: loading the pieces, building the order and
reading out of order each take about a third. Going straight to the next stretch, instead of searching for its position, saved about a sixth.
After 750 moves the book is 1.05 times its size, and opens about a tenth slower.

A key in a new place first seemed five times slower in the marked book. That was the benchmark: the first key at the end of a link built the index of all attrs.

Books without moves keep their bytes and digests. A run grew from 56 to 64 bytes, and an edit from 192 to 264. Beside the last release,
`bench/engine speed` at 0.3 of the scale writes 6 to 9% slower, and applies 4 to 6% slower.

## Fates

What Hides and Keeps leave on a run is interned, as formats are. Its lists are linked and made canonical by package `unique`, so a fate is comparable.
Unsent Hides and Keeps are a list of their own, and are folded over the logged ones to see whether the run shows. So an echo cannot get that wrong.

A cut in the background was the hard part, since closing changes the new cut's numbers at once. `StartCut` therefore ages the table of fates, with the same
ids, and touches no run. Closing is an open lapse in the fate and not a death in the run, because an unsent Keep and then an unsent deletion can both lie on top of it.

The model forgot a Keep when one other covered it. With the high-water marks that would have depended on the order in which pins went. The engine strips a Keep's
size and its verdict separately, and the random histories check that releasing a pin one cut sooner leaves the same bytes.

## Hostile edits

These were found by reading, and `hostile_moves_test.go` plays most of them.

| attack | bound |
| --- | --- |
| slots nested 100,000 deep, or in one cycle | Nothing recurses over slots, and cycles are found in one pass. |
| a Hide of 32,768 runs, repeated under new replica ids: each ten bytes add an item to every list | Only eight replicas are told apart. The others' Hides merge into two at most. |
| the same Hide over and over | It pays for its length each time, whereas a deletion pays once. |
| 100,000 Keeps of one character, which each later Hide has to meet | The ledger counts Keeps, and a Hide pays for them. A cap on the list would have let a count decide whether text lives. |
| Keeps over characters that all have different fates, or aliases that are then split apart | A Keep weighs a run for each character, and so does an alias. |
| thousands of moves on one passage, so that an honest move has to release them all | A piece releases the 256 smallest. |

The first run of the random histories against the replay failed once in 200: a forged Keep that named one character twice, and was delivered twice, gave it four aliases.
