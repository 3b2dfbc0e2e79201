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

Two edits cross if they touch the same place, unless both are plain typing or deleting; [a few kinds](../internal/owner/crossing/kinds.go) cross from further away.

- **Hot pins.** The owner has no text, so it compares names. Names under different cuts cannot be compared, and then only some rare pairs of kinds count. Typing never waits for a guess.
  The refusal is Gap, which every laptop already answers by reading. A follower need not ask: its push waits for its answer to a Vouch, which shows that it has read. A second crossing in a row gives the laptop a claim on that place for 3 s, or a busy co-editor could keep it out for ever.
- **Cold pins.** The graft's job has the shelf, so it compares paragraphs. Those that cross are sent back at most twice as many at a time as the last batch has taken, which bounds the wasted thaws.
- **PushFirst is gone.** To keep it for laptops that cross nothing, the job would have had to compare each backlog with all that has changed since its pin. A pin goes cold only once an eighth of the book has changed, so few would have passed.

## What we got wrong

- We meant to judge by kinds alone. But every real backlog has a new paragraph and a format, so that is D.
- A cut between a laptop's answer and its push leaves it owing a confirmation, and it may not read until that is logged. Sending it back would never end. Half of the timings that still failed were of this kind.
  It now [gets the state before its batch afterwards](../internal/owner/unread.go), and cuts wait for that. To let it read first, it would need three pins, which the ledger cannot hold. What is left is [RT1](bugs/RT1-pushed-unread-and-gone.md).
- One failure was no matter of timing: [RT2](bugs/RT2-a-merged-cell-was-mended-twice.md).
