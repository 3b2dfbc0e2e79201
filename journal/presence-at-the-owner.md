# Presence at the owner

## The problem

Nothing kept presence. So each laptop repeated its own every 20 s, answered each newcomer, and sent 200 bytes of JSON with every key.
[That added a quarter to the cores](presence-in-the-load.md), and an audience cost its own square: one visitor made 3,000 readers each tell 3,000.

## What was built

- **The owner keeps each session's last announcement and cursor,** and hands a newcomer the roster. Nobody repeats or answers anything.
- **The roster is bounded:** 64 laptops, or 128 with those that edit, and 64 KiB. A writer takes the place of whoever has been idle for longest, after a minute.
- **An edit implies the cursor.** The laptop, the owner and the co-editors share one function, `protocol.CaretAfter`. The laptop compares that with its real selection
  once it has pushed everything, and sends a Cursor only if they differ. That has about 30 bytes.
- **It rides with the next write,** for up to 90 ms on a busy server, as a receipt does.

| question | options | chosen, and why |
| --- | --- | --- |
| How does a newcomer find a typist's cursor? | The typist sends it after each pause; or it sends it with each push, for the owner alone; or the owner follows the edits | The last sends nothing. It made the cursor a message of its own, since the owner cannot read an application's bytes. |
| A cursor passes at once, and an edit waits for its commit. Which is newer? | Queue cursors behind commits; or number them | A cursor names its item of the stream. Queueing would have made a click cost a commit. |
| An anchor is useless once its cut has gone. | Only the owner is told the new one; or everybody | Everybody: a laptop with no page open keeps only anchors. It leaves in the write that confirms the cut. |
| Who gets a place that comes free? | The oldest; the newest; any | One chosen by the leaver's id, which is a hash. In a fixed order, a crowd that leaves in that order is all shown on its way out, and that is the square again. |
| A laptop's old session lingers on a server that is cut off. | | The roster goes by laptop, and the later ask wins. The repeats used to hide this. |

## What it gains

`bench/overload/presence.py`: 3,000 tabs and 10 writers, on five crowded cores. One run of each; the counts can be trusted, and the waits only roughly.

| with a visitor each second | messages of presence a second | MB/s to the class | servers' cores | the class, p50 / p99, ms | neighbours' p99 |
| --- | --: | --: | --: | --- | --: |
| before (476850d3) | 2,947,000 | 145.9 | 1.77 | 608 / 1,877 | 1,578 |
| after | 0 | 2.4 | 0.92 | 37 / 90 | 69 |
| after, with no presence at all | 0 | 2.0 | 0.77 | 53 / 255 | 234 |

The last run met a busy moment of the machine. With nobody coming, the class was sent 28.6 MB/s before, and 2.3 after. The zero is the roster's bound at work: it is full, so a visitor is not shown.

`bench/books.sh --scale 0.015`, for 30 s with one seed, on the same cores:

| for each edit | announcements | heard by co-editors |
| --- | --: | --: |
| before | 0.80 | 28.9 |
| after | 0.06 clicks | 2.3 |

At that scale the one crowd counts for too much. Cores could not be compared there, since a starved cluster batches more.
On the standard mix at 2,500 edits a second, loopback carried 8.6 kB for each edit before, and 3.6 after.

**The load now does more than it did.** It used to announce only after an edit. It now also clicks before each jump, mark and cut, and to return from one, in a write of its own.
Both kinds of laptop run the clients' own `replica.Announcer`.

### One message for many

The first build sent each announcement and cursor as a message of its own. That was linear, but a third of a crowd that changes servers is handed 230 each, and a relay makes its deliveries
one after another, with the neighbours' behind them. Now a roster is one message, and a crowd of 500 or more gets its news in one, with the next entries or after a rest.

| a server dies under 10,000 readers and 100 writers; one run of each | neighbours' p99, ms | the crowd's p99 | back, p50 / p99 |
| --- | --: | --: | --- |
| no presence | 127 | 430 | 469 / 938 |
| a message for each | 860 | 1,447 | 1,217 / 1,721 |
| **one for many** | 180 | 1,023 | 608 / 1,327 |

## The price

- In a crowd of over 64, some who only read are not shown.
- A laptop that vanishes without closing its connection is shown until TCP gives up, which is now set to two minutes. It used to be forgotten after one.
- A program that selects once and then edits elsewhere sends a Cursor with each edit, and its caret may show at the edit for a moment.
- The Go client reports everybody as gone when it goes offline, and as there again when it is back.
