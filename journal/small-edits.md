# A backend changes one word

## The problem

To change one word, a program had to export the book, edit the file and import it. That took 0.5 to 2.6 s. It could not read one chapter,
stream text, or list and settle suggestions. The aims were 20 ms for a tracked word while two people type (150 with an archive), 20 ms
for a chapter, and 1,000 edits a second on one server.

## What was chosen

**An edit quotes its place.** `prefix + quote + suffix` must occur exactly once in the present text, or the edit is skipped. The server inserts
only `replace`, so nothing deleted can return. Positions go stale with each keystroke, block ids would have to be stored, and an anchor takes a write
before the edit. The design's trial looked for 3,000 words after 90,000 more characters of typing:

| context on each side | placed | skipped | misplaced |
| --- | --: | --: | --: |
| none | 84 | the rest, nearly all as ambiguous | 3 |
| 16 | 2,343 | 654 | 3 |
| **32**, as the guide advises | 2,185 | 815 | 0 |

**Each call is a new laptop** with the caller's token, so it passes the checks and survives the failovers of any other. Its edits are one entry with a minor receipt.
All share one topic, so of two that race the later is planned again. A result takes three bits of the receipt, which is why a call has at most 64. Keys last an
hour, since a thousand receipts add about 20 kB to each laptop's ledger.

**The server keeps the state** that the last call has read, and the next laptop catches up from it. The design's trial, in median ms on four busy cores:

| | plain book | made-up history, three stores | 88,000 formatted pieces |
| --- | --: | --: | --: |
| export and import | 453 | 786 | 2,585 |
| by quote, cold | 15 | 20 | 53 |
| by quote, warm | 8 | 9 | 11 |

Keeping the whole laptop saved 4 ms more there, but holds a pin and a right between calls. It was not built.

A warm call takes none of the two large slots, or two imports would stop all small edits. It first asks the owner for the ledger. That shows whether the state is of this
history and this text, and whether under 8 MiB are left to load. Otherwise it waits for a slot.

**A suggestion is exactly what the caller sent.** The trial used the imports' `suggest.Track`, which widens a change to whole words and may retype the rest of a block.
Then a stream's length is not what its sender counts, and two edits in one word collide. So the quote is struck and the words are inserted, and no more.
A break in mid-block copies the block's style, so that rejecting it is a plain deletion.

**A suggestion's id** is in its mark if the API made it, so a stream survives typing beside it. Any other's is a hash of its words and context.
Only verdicts that keep or drop a suggestion's own words and breaks are given in Go. The rules for moves, tables, notes and styles stay in TypeScript alone, and those answer `unsupported`.
`web/test/small-edits.test.ts` compares the two on random suggestions.

## Measurements

`bench/features -only calls -archive=false`: one run on three cores of a machine with a load of about 100, while two laptops type ten keys a second. Medians in ms.
The book is 600,000 characters of prose. The marked one has 250,000 marks.

| | a page | a book | ten books | marked |
| --- | --: | --: | --: | --: |
| HTTP: one tracked word, cold (once) | 6.0 | 50 | 397 | 194 |
| **HTTP: one tracked word** | 5.5 | **5.5** | 9.1 | 12 |
| its slowest of 40 | 13 | 19 | 19 | 29 |
| the same with an archive | | **104** | | |
| HTTP: 50 tracked words (once) | 11 | 18 | 43 | 21 |
| HTTP: a chunk of a stream | 7.7 | 5.6 | 9.8 | 20 |
| HTTP: 20,000 characters as text | 2.9 | 2.7 | 3.7 | 4.9 |
| **HTTP: as Markdown** | 9.1 | **3.8** | 5.7 | **127** |
| HTTP: outline | 2.0 | 1.6 | 3.1 | 4.1 |
| Go: one tracked word | 5.9 | 5.7 | 16 | 12 |
| Go: 20,000 characters as Markdown | 12 | 3.9 | 6.9 | 124 |
| Go: list about 120 suggestions | 3.6 | 4.3 | 5.9 | 18 |
| Go: a verdict | 6.6 | 7.1 | 11 | 26 |
| Go: poll the feed | 0.3 | 0.5 | 0.3 | 0.5 |
| command: one tracked word | 35 | 23 | 34 | 35 |
| command: outline (once) | 24 | 20 | 21 | 31 |
| command: list the suggestions (once) | 30 | 21 | 26 | 55 |
| command: the feed (once) | 24 | 18 | 22 | 24 |

From Node, with an archive and nobody typing (`web/test/features.ts --calls`), as the mean of 20. Its marked book is another, with a made-up history.

| | a page | a book | ten books | marked |
| --- | --: | --: | --: | --: |
| one tracked word | 98 | 100 | 102 | 99 |
| a verdict | 99 | 99 | 109 | 101 |
| 20,000 characters as text | 6.3 | 6.4 | 6.5 | 5.2 |
| outline | 4.2 | 4.3 | 4.5 | 4.8 |
| list the suggestions | 5.2 | 4.4 | 7.0 | 18 |
| poll the feed | 2.8 | 1.7 | 2.0 | 0.9 |

With an archive, nearly all of a write's time is the wait for that.

## What was worst

The machine's load changed between runs, so trust the shares of the profile and the counts.

| found | change | before | after |
| --- | --- | --- | --- |
| With 1,000 keyed edits behind it, a short text was cut after nearly every edit. Each head of its file repeats the ledger, and that copy counted as bytes that a cut would free. | It no longer counts. | 1,373 cuts in 3,000 edits | 2 |
| `bytes.Index` stops at each occurrence of the quote's first letter, and the position was counted byte by byte. | Horspool's search by pairs; counting eight bytes at a time | 25% of a busy server; 50 words in ten books, 269 ms | 8%; 43 ms |
| A part was read only after weighing the marks of the whole book. | Only the part's are weighed, unless they are over 262,144. | 170 ms as Markdown, marked | 127 ms |

The rest of that last figure is the Markdown writer, which reads each paragraph back to check it. As text, the same part takes 5 ms.

## Many books

`bench/features -only library`: 64 programs correct 100 books, each as fast as it is answered. Unevenly, the busiest book gets 6% of the calls. Every applied edit is then found once.
The server, its store and the programs shared three cores with each other and with other work.

| | edits a second | the server's processor for each, ms | p50 | p99 |
| --- | --: | --: | --: | --: |
| unevenly, with the plain search | 342 | 2.9 | 70 | 1,336 |
| unevenly, three runs | 684, 718, 675 | 2.2, 2.0, 2.0 | 33, 32, 33 | 1,018, 1,053, 1,077 |
| evenly | 890 | 1.8 | 53 | 369 |
| unevenly, at a load of up to 190 | 390 | 2.4 | 60 | 1,481 |
| evenly, likewise | 753 | 1.8 | 65 | 505 |

**The aim of 1,000 a second was not reached there.** It would take two cores of the server's own, and the server got one and a half at most.
The rate follows the other work on the machine, so the first row does not show what the search gains.

The states took 272 MB by the cache's count, and the server 370 to 490 MB in all. The count is four bytes for each unit of a text's weight, and the heap's profile showed less than half of that.

What stands in the way is the ledger, and no longer the text. Each call leaves a row until the next cut. Encoding and decoding the ledger for the first look takes 20% of the
processor, and hashing it for the laptop's answer 18%. A call is also four commits in a row (grant, confirmation, edits, leave), and one book's calls take turns. So the busiest book
makes the slowest 1%, and a program should send a chapter's edits in one call. Skipping the first look for a state that is under a second old was not tried: it would give up the bound on memory.

## Watching calls

`stet_api_seconds` has the route's pattern and the status's first digit as labels, so no name reaches the metrics. The request id is the server's own, since one from the
caller could be used to forge a line of the log.
