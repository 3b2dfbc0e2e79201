# Why a mark is not rewritten at the cut

## The problem

A mark's ends are on characters, and characters die. To drop a tombstone, the obvious thing is to move each end that
sits on it to a live neighbour when the cut is taken. Every reader sees the same before and after, so it looks safe.

## Why it is wrong

It is safe only if nothing more can land beside the tombstone. In `abcd`, `ab` is bold up to `c`, and `c` is deleted. A
laptop that is away has typed `X` after `b` and `Y` after `c`.

| the mark's end | at the cut | once the laptop is back |
| --- | --- | --- |
| left on `c` (the never-compacted replay) | **ab**d | **abX**Yd |
| moved left, to just after `b` | **ab**d | **ab**XYd |
| moved right, to just before `d` | **ab**d | **abXY**d |

The two gaps beside `c` have different formats, and dropping `c` makes them one gap. No choice of neighbour can give one
gap two formats. And since all three read alike at the cut, no check made then can notice.
`TestRewritingAMarkAtTheCutIsWrong` plays all three rows on the engine.

Waiting until everyone has seen the deletion does not mend it. What matters is what they wrote *before* they saw it. A
tombstone also stops an insert's scan, so dropping it early reorders plain text too (`TestATombstoneStopsAnInsert`).

## What we do instead

The engine does not keep marks as pairs of ends at all. It keeps the winning write for each key on each character and
on each gap. A cut never moves anything: it removes records, with their cells, only when no pin can land in their gaps,
or when landing in the gap before gives the same format. An end therefore slides to a live neighbour exactly when that
can no longer be told. [compaction-rules.md](compaction-rules.md) has the argument.
