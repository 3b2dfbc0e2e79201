# What Hides cost while laptops are away

A deletion of several characters is now a Hide, so that it can be undone exactly. The aim was that this adds under a tenth to what the service stores.
The hard book is the worst case: it is typed over 15 times, up to 20 letters at a time, with half of it between two cuts.
`stetlab book --hard N --scale S | go run ./bench/engine hides` plays it twice, and compares the snapshots just before the laptops return.

| at a fifth of the full size; laptops away | 0 | 1 | 3 | 30 |
| --- | --: | --: | --: | --: |
| with deletions, kB | 161 | 344 | 722 | 3,143 |
| with Hides and generations | +7% | +18% | +26% | +15% |
| and a closing told as a death, and sizes nested | +6% | +17% | +25% | +14% |
| and columns by context | +5% | +16% | +22% | +13% |
| **and trails of ticks** | **+0.4%** | **+10%** | **+16%** | **+2%** |
| all that, without generations (`-undo 0`) | +97% | +59% | +69% | +3% |

At full size it is 1,873 against 2,028 kB with one away (+8%), and 4,964 against 5,683 kB with three (**+14%, a miss**). With 30 it is 19,723 against 19,550 kB. At rest afterwards the bytes are equal.

The typical book pays more than the hard one (`go run ./bench/engine -marks history away`). With nobody away it is 168 kB at rest, as before. With a backup a day old it
went from 242 to 277 kB (+14%), and with a laptop away for a week from 243 to 298 kB (**+23%, a miss**).

## The grace was most of it

We expected Hides' stamps to be the cost, and had [left those out](moves-in-the-engine.md) from the start. The first measurement still showed +59% with one away and +74% with three.
Three cuts go on numbering hidden text, with its formats, and here that is one and a half books. Every pin then keeps those too.

Nobody can undo nearly all of that: an undo stack has 200 steps, and a window of this book has 30,000.

| option | |
| --- | --- |
| End the grace after ten minutes, even before three cuts. | A script has no clock, and an undo within three cuts is promised. It would not help a fast reviser either. |
| The engine counts each replica's Hides. | One *Replace all* is thousands of Hides and one step. |
| A new edit closes what has left the stack. | It names every span a second time. |
| **A Hide carries its generation.** | A byte in the log, and nothing once it is closed. The cut finds the latest generation among the fates, so there is no new state. |

Whoever keeps the undo stack raises the generation, so the engine needs no threshold. Text that is closed early can still be rescued by an offline move.

Generations do not help a program that revises a tenth of the book in each step, and all of it within minutes, as `make story` does. It can undo all that, so all is kept for ten minutes: 20 kB
for a book whose floor is 2 kB. Such text therefore counts only an eighth against the manuscript's limit, as what pins keep does. Otherwise the reviser would have filled the book, and deleting would not have made room.

## What is left

With three away, before the trails, the extra 162 kB were sizes (80), whether a tombstone was deleted or closed (10), and formats (71).

A size cannot be forgotten or rounded, since an offline move of the same passage wins and one of a letter more loses. Its 42 kB are near the entropy of a length from 1 to 20. The other 38 say
which pieces belong to one Hide. A stack of open Hides, which we expected to halve the sizes, saved almost nothing until its symbols were split by context.

A closed character must keep its own format, whereas a tombstone needs only that of the gap after it. So the marks that end on it, or cover only it, all stay.

The trails do not make Hides cheaper. They store ticks better, in the one format that was free to change: a writer who goes through the book five times leaves five rising series, and each stamp now
counts from the nearest. So the table's last steps say what a user sees against release 1.1. Against deletions with the same coding, Hides would cost about as the row before says.

## A second attempt

At a tenth of its size, with one laptop away, the typical book takes 10.1 kB more than in 1.1. By the snapshot's columns, 3.4 kB are sizes, 3.2 say where one Hide ends and the next
begins, 2.5 tell closed text from deleted and name its hider, and 0.7 are formats. In 1.1 all the deletions of a passage joined into one tombstone. So if sizes cost nothing at all, it would
still be +17%, and no better coding of them can reach a tenth. We then measured what forgetting gains, each through `stetlab replay`:

| on closing, a Hide | typical, one away | hard, three away | what that changes |
| --- | --: | --: | --- |
| (release 1.1) | 40,321 | 387,708 | |
| **keeps all** | 50,443 (+25%) | 461,119 (+19%) | |
| forgets its hider | 48,495 (+20%) | 461,132 (+19%) | An undo that was made offline, in time, does nothing if it arrives late. |
| and counts as 32 characters or more | 49,162 (+22%) | 414,688 (+7%) | An offline move of a phrase brings back a word that was deleted in it. |
| and counts as huge | 42,935 (+6%) | 411,610 (+6%) | An offline move of a chapter brings back all that was deleted in it. |

Each buys its bytes with a wrong merge, and makes that depend on how many cuts came between. None was taken; the patch is in [experiments](../experiments/closed-sizes/README.md).
The hider could be forgotten exactly, once no pin is as new as its Hide. That needs the Hide's cut in each fate and a new rule in both replays, for five points of the 25. It was not built.

## A whole replay is slower

The engine alone writes a text without Hides within a tenth of its former time. But a script's deletions are now Hides, made through the undo's writer. One script
(`stetlab book --scale 0.1`, as e42997f6 makes it) was played by `stetlab replay` of each commit in turn, on a quiet machine.

| | wall time of three runs | stored at cut 200 | at the last cut, three later | tombstones then |
| --- | --- | --: | --: | --: |
| e42997f6 | 11.4, 12.0 and 14.1 s | 29,154 | 24,203 | 0 |
| 6300bd0f | 17.3, 18.4 and 20.4 s | 30,812 | 24,896 | 945 |

That was 1.54 times the time, with no one cause. These are the shares of its profile that have since gone:

| change | gain |
| --- | --: |
| A laptop that only catches up never freed its unused labels, and indexed them all again each time. Release 1.1 has that leak too. | 9% |
| The maps of IDs are sorted by radix, and only if they are out of order. | 6% |
| A cut checks its block sort once and not twice, and counts while it encodes. | 5% |

It then took 1.16 times the processor time. Giving the collector more room, and remembering fates' shapes, gained less than the noise. [The results](results/release-1.3.md#the-engine) have the present ratios.
What is left is flat. With a laptop away, every cut passes over more pieces, since Hides do not join as tombstones did. And each visitor to a shelved book costs a thaw and a block sort:
the copy edit with 100 away plays in 80 s, where 1.1 took 48, and that with 10 in 13 s against 7. Those are single runs on a busy machine.

On a shelf, against the same shelf with plain deletions (`bench/shelf -hides=false`), Hides add 2% to the copy edit with ten away, 17% to the typical book at a fifth of its size, and
8% and 26% to the hard book at a tenth, with one and three away. Of those last 35 kB, 25 are the sizes and which pieces share one. No coding can drop them.

The tombstones are the last 200 to 400 steps of each laptop, which it can still undo. Five scripts of both books, with up to three away, ended 400 to 800 bytes larger than in 1.1 (0.5 to 3%).
Two cuts later this one has no tombstone, and takes 24,275 bytes against 24,203. To end without them after three cuts, the grace would have to be one cut, or an undo's stack one step.
An undo within three cuts is promised to be exact, so they stay.
