# A push waits until its laptop has read what it crosses

A mend needs the later of two writers to read the other's edit while its own is unlogged. Nothing checked that. [Grafts](grafts.md) made it fail in plain use: a cold laptop pushed
before it read (GF6, GF5), and two that shared a graft could not read each other (GF1, GF2). With hot pins it took a lost connection and two cuts (X27, QQ5), or an owed confirmation.

**The law:** once all have caught up, the text reads as if the laptops had had hot pins, and had returned one after another. `TestAReturnReadsTheSameHoweverItIsTimed` draws the timing.

## Options

| | what it does | what came of it |
| --- | --- | --- |
| A. Keep the state before each push | The laptop mends afterwards | Argued. Erasure ends the wait in minutes, and a closed laptop is away for hours. |
| B. The service mends | | Argued. A pin keeps places and no words, so the service lacks the writer's side. |
| C. Send back a cold push that sets inline content, if any is unread | A few lines | Tried. It ends GF1 and GF6, and nothing else. |
| D. Send back any cold push, if another is unread | Release 1.3's turns | It ends GF2 too, but 29 laptops took 284 s at full size, whether or not they crossed. |
| E. All who return share one snapshot with all their pins, and the owner keeps crossed entries in memory | Each then mends as a hot laptop does | Built as a trial. For 29 at a tenth of the size: saved after 12.7 to 21.2 s, 1,740 kB and 195 MiB for each, against 242 kB and 63 MiB. 13 of 960 timings of two laptops still read wrongly, and what is kept dies with the owner. |
| **F. Read first, and send back what crosses** | D, but only where edits meet, and for hot pins too | Chosen. It keeps nothing, so no cut, takeover or erasure can spoil it, and the protocol is unchanged. |

## The rule

Two edits cross if they touch the same place, unless one is plain typing or deleting, and the other is that too or a mere format; [a few kinds](../internal/owner/crossing/kinds.go) cross from further away.

- **Hot pins.** The owner has no text, so it compares names. Names under different cuts cannot be compared, and then only some rare pairs of kinds count. Typing never waits for a guess.
  The refusal is Gap, which every laptop already answers by reading. A follower need not ask: its push waits for its answer to a Vouch, which shows that it has read. A second crossing in a row gives the laptop a claim on that place for 3 s, or a busy co-editor could keep it out for ever. That was [not enough for a slow link](bugs/VC2-a-slow-link-never-saved-beside-a-typist.md), nor [for a cold pin](bugs/VC3-a-cold-laptop-was-sent-back-for-ever.md).
- **Cold pins.** The graft's job has the shelf, so it compares positions in the text. Those that cross are sent back at most twice as many at a time as the last batch has taken, which bounds the wasted thaws.
- **PushFirst is gone.** To keep it for laptops that cross nothing, the job would have had to compare each backlog with all that has changed since its pin. A pin goes cold only once an eighth of the book has changed, so few would have passed.

## What it cost

`bench/away.sh DIR -away 30 -scale 0.1`, with the cluster and all laptops on four cores of a crowded machine. Each figure is one run, and two of the same differ by half. E's are from its own trial, on other such cores.
**The full size, and 1,000 returners, were not run.** There a thaw took 40 s or more, which saving now waits for.

| | release 1.4 | E | F |
| --- | --- | --- | --- |
| one returns with 10,000 keys: seen by all, s | 1.2, 2.8 | 1.8, 1.9 | 2.1, 2.6, 2.4 |
| 29 return: the last is saved, s | 2.6, 3.6 | 12.7, 17.8, 21.2 | 20.3, 19.2, 13.4 |
| the last is up to date, s | 6.3, 8.9 | the same | the same |
| co-editors' p99, ms | 43, 67 | 10 to 28 | 22, 56, 16 |
| 29 with 20,000 keys each, within 30 s: saved; up to date, s | 4.3; 11.4 | | 34.4; 34.4 |
| the owner's node then, MiB | 793 | | 611 |

So F is about as slow as E, but gives no laptop another's pin. Each round of those that cross is a thaw, a survey and a graft, about 4 s here. The second row was measured before formats were told apart, below.

With two to five laptops that type on, none of 10,500 timings reads wrongly (`-schedules 750`; run before the fixes of slow links and formats, and 1,400 after the first). The test has no restores, and waits for a laptop that has pushed unread.

## What we got wrong

- The job first compared paragraphs. The benchmark's book is one paragraph, so all 29 took turns: 122 and 161 s.
- Typing in a format counted as crossing, and so did formats on each writer's own new words. The long backlogs then took 124 s, 81 s without the first, and 34 s without both.
- We meant to judge by kinds alone. But every real backlog has a new paragraph and a format, so that is D.
- A cut between a laptop's answer and its push leaves it owing a confirmation, and it may not read until that is logged. Sending it back would never end. Half of the timings that still failed were of this kind.
  It now [gets the state before its batch afterwards](../internal/owner/unread.go), and cuts wait for that. To let it read first, it would need three pins, which the ledger cannot hold. What is left is [RT1](bugs/RT1-pushed-unread-and-gone.md).
- One failure was no matter of timing: [RT2](bugs/RT2-a-merged-cell-was-mended-twice.md).
