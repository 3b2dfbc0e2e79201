# Why each compaction rule is safe

The claim: after any cuts, every edit that can still arrive does to the reading what it would have done with no cuts.
The code is `text/compact.go`. This is an argument and not a proof; the fuzzers are what back it.

## What a later edit can do

It is written under a pin P, or under a later cut, which behaves as the new cut does. It can observe only four things.

1. **Names.** By number, the records with `born < P <= died`. By stamp, those with `stamp.cut <= P <= born`. Anything else
   is invalid with or without compaction. Together: the records with `stamp.cut <= P <= died`.
2. **Rank.** An insert passes over the records behind its parent that outrank it, and stops at the first that does not.
3. **The format of the gap** where it stops.
4. **The winner** for a mark's key on each cell that it covers.

## The rules

**Content of deleted text goes at once.** None of the four reads it.

**A record stays while some pin is in [`stamp.cut`, `died`].** That is all that can be named, so numberings and stamp
lookups are whole. For rank, take a dropped record T and a pin P. Either P < T's cut, and every insert under P passes T,
so that its absence changes no order. Or P > `died`, and every insert under P stops at T. It must then still stop at the
next record that is kept. Whatever follows T is its child, or a lower sibling of T or of an ancestor. A child's author
could name T, so wrote under a cut no later than `died`, which is below P; a lower sibling is below T. So the next record
also ranks below P, and if that one is dropped the same holds for the one after. The interval starts at `stamp.cut` and
not at `born` because a late laptop names its own characters.

**`born` and `died` round down to a pin.** They are only ever compared with pins, and later pins are either among the
present ones or newer than both.

**A stamp stays while some pin is in [`stamp.cut`, `born`].** Otherwise nothing names it, and no edit has its cut, so every
comparison is settled by the cuts alone. The cut just above the pin below it compares the same way.

**Retention roots.** An insert under P that passes dropped records takes the format of the gap after the last one that it
passes. That record is kept if its gap differs from the last one kept before it. There is at most one for each pin and
stretch, and each cut judges them afresh.

**A mark stays only where it wins.** A write that has lost on a cell can never win there again. Its stamp is blurred
as a record's is, unless its own cut is pinned, where a tie of cuts is possible.

**A removal stays while some pin is in [`since`, `stamp.cut`].** It reads as nothing, so it matters only by beating a mark
that arrives later. That mark must be under a pin no newer than the removal, and no older than its key.

**Unsent edits** are not part of any of this. They are taken off, and laid over the result; their own pin has kept what
they name.

## One rule is tighter than the design's

The design's model keeps a root at the end of every dropped stretch that some pin passes over. But if the next kept
record is also newer than that pin, the insert passes it too, and never stops in that gap. The engine keeps a root only
where some pin's insert *stops*. Should that next record be dropped later, it is then a candidate itself. This also
gives one test for every boundary, in one pass, where the model loops over the pins for each stretch.

At cut 200 of the full-size manuscript with a laptop away (seed 1, commit 7077ee7, the one condition changed by hand):

| rule | roots | mark runs | `Snapshot` | `SnapshotSmall` |
| --- | --: | --: | --: | --: |
| the model's | 4,321 | 35,719 | 390.0 kB | 290.7 kB |
| only where an insert stops | 2,370 | 34,455 | 383.3 kB | 285.0 kB |

## How we know

`TestWhyEachRuleIsNeeded` has one short story for each rule that `internal/flaw` can switch off, with the wrong reading
that results. The engine's random histories misread each flaw within 1 to 56 histories; the slowest to find is dating
late characters by their arrival. The first story written for that flaw did not fail: a cut between the arrival and the
deletion had already rounded `born` down to the late laptop's pin, which hid the mistake.
