# Eras in stamps

**The problem.** Siblings were ranked by a Lamport tick, and then by replica. Two offline writers who each typed a sentence
at one place, and then capitalised it, got `RSain fell all day.\nhe left at dawn.`

**The rule** (eb4771e). A stamp is `(cut, era, replica, tick)`. The era rises only when the replica has received an edit
that would outrank its next one. So all that a laptop writes without hearing from anybody ranks together.
No compaction rule had to change, as the order still respects causality.

Raising the era only when an edit must outrank its own neighbour was not tried. So a writer who receives an edit, takes a cut
or restarts in the middle of a passage can still have it split there.

    go test ./internal/lab/player -v -run Passages -passages 100000

None of 100,000 pairs interleaves when written forwards, nor backwards, nor with the cursor moving about.

## What it cost

A stamp is a word longer, and the same round made the engine resist [hostile edits](work-in-proportion.md) and changed
[its snapshots](what-a-pin-costs.md). The aim was to stay within 5% of ef7d407. Sizes did, and **speed did not.**
These are three runs of each commit in turn on an idle 32-core EPYC (`go run ./bench/engine speed`; ef7d407 and f16b2ea).

| | marks | before | after |
| --- | --- | --- | --- |
| write, echo and cut 2.5 million steps, s | history | 5.5, 5.3, 5.8 | 6.0, 6.8, 5.8 |
| | visible | 5.6, 5.8, 6.1 | 6.3, 6.5, 6.3 |
| apply that log, s | history | 2.4, 2.3, 2.3 | 2.6, 3.3, 2.9 |
| | visible | 3.1, 3.2, 3.2 | 3.3, 4.2, 4.0 |
| merge a backlog of 100,000 edits, ms | history | 67, 74, 86 | 87, 85, 113 |
| | visible | 208, 227, 221 | 208, 192, 296 |
| open a stored snapshot, ms | history | 39, 44, 39 | 39, 42, 47 |
| | visible | 171, 228, 193 | 179, 208, 192 |
| memory held, MB | history | 1.8 | 2.0 |
| | visible | 37.8 | 43.5 |
| stored snapshot, kB | history | 168 | 168 |
| | visible | 809 | 714 |

By the medians, writing is 10% slower and applying 25%, which is a quarter of a microsecond for each edit. One attempt to
win it back stayed (cc2b995): echoes skip looking up names, and digests take a checksum of each mark's value.
A profile after that is flat. Applying is 55% of the time, spread evenly over inserts, deletions, marks and checks, and cuts are a third.
