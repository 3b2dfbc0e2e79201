# Grafts

**The problem.** A [thin laptop](thin-laptops.md) cannot place an edit under a pin that it lacks. So returning laptops took turns, and in each turn every co-editor loaded a snapshot with that
laptop's pin. When 29 returned to the hard book, the last was saved after 284 s. In the engine alone the turns took 221 s and 752 s of processor time, and sent each co-editor 62 MB.
Each turn decoded nearly the whole shelf again, since the earlier returners' edits were in the window.

**The limit.** A late edit's place and format depend on every layer above its pin, so edits all over the book need each cell decoded once. That is about 10 s of processor time for this book, however many return.

## What co-editors are sent

| option | verdict |
| --- | --- |
| The pin, in turns | As above. A thousand laptops would take hours. |
| The edit again, written by the service under the newest cut | Wrong. Ben has a cold pin on `ab` and Cy a hot one, and both type after `a`. The replay reads `aCBb`, and the remade edit gives `aBCb`. Likewise Ben's link would beat Cy's. |
| Log the edits at once, and the graft when it is ready | They would be saved in milliseconds. But a later edit may name their characters, and Hides and Keeps go by the log's order. So every follower would stop reading for the seconds that a graft takes. |
| **Hold the edits, and log them with a graft of what they do** | Nobody stops, and saving waits for one pass over the shelf. [graft.go](../text/graft.go) has the rules. |

The rules were found by breaking them, in a spike. Of 49 random histories, so many went wrong without each:

| without | histories |
| --- | --: |
| late text passing over newer text | 28 |
| the late records that do not show | 48 |
| late marks losing to newer ones | 30 |
| the formats of dead neighbours | 46 |
| ranges that start in a gap | 24 |
| the Keeps that only a cold pin remembers | 10 |

One more took 856 histories: where newer marks cover a gap at a block's end, that block may say anything about the older ones. About 1,500 more did not find it again, and
three hand-made stories missed it too. It needs the late mark in one layer, and both the older and the newer mark in another. `TestEveryFlawOfGraftsIsCaught` now has that story.

The spike was older than two features.

- **A dropped slot** needed only a list of places.
- **Erased wording** goes by the order of the log, and not by rank: a mark that loses still stops a later Keep from bringing a value back. We thought of making no graft whenever such a record is touched. But
  moving a paragraph whose image has been deleted meanwhile is just what a returning laptop does. Nor can the marks be replayed in order, since a paint has no stamp. So the service leaves out the values that a cold mark has
  covered, and the replica applies what is left before the marks. Two rules there have stories, as editors make no such marks.

A hostile graft could give each of thousands of runs thousands of marks. So a replica first counts the runs that it would visit, and refuses more than 16 passes. That count depends on how runs happen to be divided, which
a restart changes. So a graft that is read back from the laptop's own disk is not counted again, or the disk might not open. The scions are coded as a snapshot and the steps as a batch, whose decoders trust nothing already.

## Where a graft travels

The design had a message of its own, and a row on the laptop's disk. We made it **an entry of the log** instead, after the entries that it stands for.

| | a message | an entry |
| --- | --- | --- |
| followers, and their disks | a new message and a new row | nothing new |
| a laptop that catches up by the log, and a newcomer | the owner must keep grafts, and put them in answers | nothing new |
| a new owner | has lost them, so all of those reload | nothing new |
| erasure | must be seen to | it goes with the edits, at the next cut; a trail leaves its bytes out |
| the stored format | unchanged | one more kind, whose bytes the service never reads |

It comes last so that the owner can first handle the pushes as it does any, and see that just those edits have been logged. If one is refused, there is no graft, and followers ask for a snapshot as they always could.
So a mistake in gathering costs time, and cannot change a reading.

## The returners' own answers

A returner still needs a snapshot with its pin, to carry its cursors over and to mend. One by one, 29 of those took 91 s. One pass now decodes each block once and keeps a sheet for each pin.
The spike took all blocks down the layers in step, which needs no memory for waiting sheets. But that cannot include cold edits of the window, which a second wave of returners needs.

Waiting for that pass before pushing would have cost more than the graft does. So returners **push first.** Our first thought was to answer them afterwards, from the checkpoint. That fails for a laptop whose user is typing:
it always has new edits under its cold pin, and cannot take the grafts in its answer while it has. So **its answer is the state at the moment that it asked,** as if the network were slow. It mends there, and moves to the newest cut.
What it has typed meanwhile is one more batch, and then it drops its pin and takes all the grafts.

**What is lost.** Two returners in one batch never see each other's edits while their own are unsent, unless their pins are light enough to share a snapshot. They write only the mends that a laptop does which learns of
its own edits from a snapshot. Ties are among those, in either order. With turns, the later of the two wrote them all.

## Measured

The engine alone, on the hard book with 30 away (`bench/shelf`). The machine was crowded, so processor time says more than the clock.

| 29 return, with 363 edits | cores | wall, s | processor, s | each co-editor |
| --- | --: | --: | --: | --- |
| turns | 6 | 221 | 752 | 62 MB, and 21 s of work |
| **one graft** | 4 | 6.4 | 18 | **2.9 kB, and 25 ms** |
| their own answers, one by one | 6 | 91 | 332 | |
| **in one pass** | 4 | 20 | 58 | |

Of that pass, 10 s are decoding and 8 joining sheets. The other 37 are for each answer: assembling a document, compacting it and encoding it.

A real cluster **at a tenth of the size** (`bench/away.sh DIR -away 30 -scale 0.1 write others`), three times each in turn. The nodes, the 29 laptops and both co-editors shared four cores of a crowded machine.

| | turns | grafts |
| --- | --- | --- |
| half are saved, s | 23.8, 23.9, 23.4 | 3.5, 3.3, 5.0 |
| 90% are | 58.3, 58.8, 54.1 | 3.5, 4.7, 5.9 |
| the last is | 64.7, 66.0, 60.4 | **3.5, 5.8, 6.1** |
| the last is up to date | the same | 7.5, 5.9, 6.3 |
| sent to a co-editor, kB | 4,445, 4,438, 4,445 | **23** |
| co-editors' keys meanwhile, p99 in ms | 21, 28, 20 | **434, 429, 350** |
| the largest node, MiB | 186, 192, 191 | 451, 393, 407 |

**Keys got worse.** We suppose that the graft, the thaws and 29 laptops loading at once took all four cores, where turns did one thing at a time. It turned out to be [the benchmark](returns-at-full-size.md#why-the-keys-were-slow).

**The full-size book was run only [later](returns-at-full-size.md).** On a quiet machine of 32 cores, writing it had not ended after 17 minutes, which was all the time that we had. Nor have 1,000 returned to the copy edit, which takes ten minutes to write.
Write each once, and run the returns on copies of the directory. A lone laptop now waits for a graft where it waited for a thaw; for 100,000 keystrokes the spike's took 4.7 s, so we expect no gain there.

## What was checked

- The engine's random histories, with forgers, moves, Hides, erased wording and dropped slots. A follower never applies a cold edit. After each graft it reads as the replay does, and at each cut it has the bytes of a replica that held the pins.
- 1,500 histories each of the player's four families with cold pins, and of two new ones in which up to six laptops return together while owners fail, grafts fail, cuts come and the log is restored.
  They found one fault: an adopted state may have cold pins and no shelf. Seeds 582 and 585 of the restores fail as they did before, in histories that shrink to no cold pin at all.
- The simulator's cold seeds, and 700 new ones with such returns and a fault just after each. They had 729 grafts, of which 240 were of several laptops.
- One audit with cold pins and browsers, in which 497 grafts were sent and all 14,217 readings were the replay's. **It did not pass,** for two other reasons. The browser's probes ran out of time on four cores. And a verdict
  also hid a rescued letter elsewhere, which the audit's typist does not expect.
- A minute of fuzzing the decoder, with 1.9 million inputs.
- A story for one of the flaws found that a thinned copy shared its table of marks with the original.

**What all that missed.** We had reasoned that a laptop whose pushes the owner takes has no cause to fall back. But one with a deleted paste that can never fit does. It pushed the start of that first, and then made the same edits again from
an answer that lacked them, so its words came twice. An attacker found it within the hour. Such a laptop now asks again behind its pushes, and takes no fallback from an answer that ends before them.

## Still to do

- Answers are most of the work, and grow with the number of heavy pins. For a thousand on the hard book they would take about half an hour of processor time. The spike answered 29 with one thin snapshot and a map
  of the surviving characters for each, in 1.8 s against 16. That would lose more mends.
- A pass gives out no answer until all are ready.
- Returners that ask between different batches need a pass each.
