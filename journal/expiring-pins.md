# Pins that expire

Forty visitors who opened a book once and typed nothing took it from 190 to 574 kB for ever, since each pinned another cut.

## Who decides

A laptop says in each ask how long its pin may last, and by default says for ever. The ledger clears that at the laptop's
first logged edit, and the laptop remembers its first edit on its disk, so a writer's pin never expires unless the operator
sets a limit. Giving lookers no pin at all was the alternative. It was rejected without building it: whoever opens a book
at the gate and edits it on the plane would always take the fallback.

Expiry is a `Retire` entry that the owner logs just before a cut. The other way is a rule in the cut itself, by its time.
That saves an entry, but only the owner knows who is connected, and the operator's limit would have had to be in the log.

A member's time is that of its last grant, which a connected laptop gets with every cut. On a book that nobody edits there
are none, so a laptop could be connected for a month and count as silent. The owner therefore logs such a laptop's grant
again every six hours, and allows twelve more before it retires anybody.

## A year

`go test ./internal/lab/player -run AYearOfVisitors -v`: a text of 10,000 characters, a new visitor and a cut every day, and
three writers who each spend three weeks in ten offline. No writer falls back.

| day | 70 | 140 | 210 | 280 | 350 |
| --- | --: | --: | --: | --: | --: |
| stored bytes | 18,112 | 26,088 | 28,448 | 28,979 | 28,802 |
| one copy of the ledger | 4,607 | 8,419 | 9,613 | 9,779 | 9,785 |

It takes 160 days to level off, not 30, because the ledger remembers 128 laptops that have gone. On so short a text they are
most of the bytes.

My first version of that test rose for three years. The engine was not leaking: two offline writers who replace the same
passage make the text longer, and the floor rose just as fast.

## What a pin costs

Pins share what they keep, so there is no true figure for one. `stet pins` measures the chosen pins of a manuscript together,
by taking its next cut twice on copies. It starts with the largest snapshots, and stops when the rest are too small to
matter. Recording a cost in every Seal would have doubled the work of every cut for a question that is seldom asked.
