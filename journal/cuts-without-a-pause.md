# Cuts without a pause

## The problem

At [the peak](peak.md) the p99.9 was 737 ms, and the timeline put the bad seconds at a crowd's cuts. Each laptop stopped for
about 10 ms to compact and digest a full-size manuscript, and the load plays a crowd's 300 laptops in one process. A browser's
worker stopped for four times as long.

## The options

1. **Make the pause shorter.** The profile is flat: SHA-256 and copying are about an eighth each, and nothing else is more than
   a sixteenth. Moving the digest off the path would at best halve the pause. Not built.
2. **Go on writing under the old cut for a grace period,** and compact a copy meanwhile. But a laptop that has just come back
   writes under the new cut at once, and all the others must then finish in the same instant. In a crowd one comes back every few
   seconds. It also parts the confirmation from the cut, which changes what a crash may leave. Not built.
3. **Take the cut at once, and discard later** (e1a29cf). A document that keeps too much reads and merges just the same: that is
   the promise on which the policy `off` rests. So a cut needs only two things straight away, and no change to the protocol.
   - *The state at the cut*, for the digest. The leaves' runs are shared with a frozen list, and the live document copies a leaf
     before it changes one. Text and formats were already only appended to.
   - *The new numbering.* The frozen list has each leaf's first number, from counts that the tree keeps anyway.

   The rest is done on the frozen state, by the code that did it before. The edits logged since are applied to the result, which
   also builds its indexes, and the laptop swaps it in. The Go client uses at most a quarter of its cores for that. A browser's
   worker has one thread, so it does the work in steps between edits.

## Figures

One machine's share of the peak, with the load held to 8 cores and the crowd cut every 15 s, which is more often than it would be.
Old (cbeb075) and new (ac88c07) ran alternately, for 60 s each, on 32 idle cores. Nothing was lost or wrong.

    CLUSTER='--servers 2 --partitions 4' PIN='taskset -c 0-7' taskset -c 8-31 bench/crowd.sh

| ms | before | after |
| --- | --- | --- |
| seen, p99 | 115, 95, 85 | 31, 30, 30 |
| seen, p99.9 | 324, 303, 295 | 64, 54, 59 |
| seen, longest | 452, 367, 404 | 74, 83, 76 |
| seen outside the ten busiest, p99.9 | 141, 103, 113 | 42, 39, 42 |
| the load's cores | 3.32, 3.43, 3.44 | 3.52, 3.30, 3.48 |
| cuts, of all manuscripts | 286, 340, 332 | 378, 379, 362 |

One laptop, on a busy machine: `go test ./text -run '^$' -bench 'Cut$|Steps'`, and the same for WebAssembly under Node.

| ms | native | WebAssembly |
| --- | --: | --: |
| the pause before: `Compact` and a keystroke | 9.4 | 44 |
| `StartCut` and a keystroke | 0.10 | 0.34 |
| `FinishCut` and a keystroke | 0.03 | 0.10 |
| the work between them | 9.5 | 32 |
| the longest of its 83 steps | | 2.2 |

The CPU is the same. The memory is the two versions that a cut always held at once, and besides them 92 kB of frozen list, the
leaves that change meanwhile, and the edits since.

## What it changed elsewhere

**A Seal can now reach the disk before the laptop knows its own digest.** If they differed and the laptop then crashed, loading
would have called the disk damaged, with acknowledged edits on it. So loading now keeps the edits, raises the alarm and reloads the text, and a
laptop that doubts its text writes no snapshot. `TestAWrongDigestIsNoticedHoweverTheCutEnds` has the five ways.

The first steps were 11 ms long in WebAssembly, until the text was hashed in pieces.

## What is left

- Tidying still takes its snapshot under the laptop's lock: 5 ms in that benchmark, whose text packs very easily, and 15 in
  WebAssembly. It happens at a random time within up to three minutes of a cut, so a crowd does not do it together.
- A laptop that has missed a cut and catches up by the log still compacts under its lock.
- A cut that comes before the last one is finished does that one's work first.
- Many nested comments made the work quadratic, [until later](review.md#nested-comments).
