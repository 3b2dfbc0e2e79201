# Short marks share a pass

**The problem.** An owner has no text, so it charged every commit with a mark for a pass over the whole book: 0.3 s with
250,000 visible marks. Replacing a marked word writes marks. After a burst of about 30 commits, `--limit-work` let one
through every 1.6 s. A co-editor's real cost for such a word is well under a millisecond.

[The limits](limits.md) had dismissed bounding a mark by the numbers of its ends, since any number of tombstones can lie between
two neighbours.

## Options

Only the last was built. The others fell to arithmetic.

| | why not |
| --- | --- |
| Raise the limit, or make a pass cheaper. | Twenty words a second need a pass of 10 ms, which is 30 times less. A siege would gain as much from a higher limit. |
| Let a Seal log how many tombstones there are, and charge for those and the distance. | One absent laptop keeps 100,000, which is 20 ms for each mark. |
| Let it log the most that lie between two neighbours. | A shelf would have to be thawed to count them, and text typed since the cut needs the same bookkeeping again. |
| Let a mark say how far it reaches, and have replicas enforce that. | Thin laptops hold fewer tombstones, so they would disagree about which marks count. |
| **Charge for how deep marks pile up, and not for each.** | |

I had been trying to bound one mark. No such bound is needed: marks on different places cost at most one pass together, wherever
the tombstones are. `manuscriptlog.Coats` counts a session's marks on each 32 numbers, and a pass is charged when a count exceeds
the passes paid. It places the session's own new text by the number that it follows. No format changes.

A mark that is long, late, or ends on a co-editor's new text pays as before, and earns nothing.

## Results

`go run ./bench/features -sizes marked -only replacing`, with the default limits, on an overloaded machine. These are milliseconds
until a co-editor has the edit, in one run each, on the book of `book.NewMarked`. Of what they use, only this change differs.

| | before | after |
| --- | --: | --: |
| 200 words at 20 a second, p50 / p99 | 183 / 1,186 | 6 / 42 |
| then 2,000 at once | 2,543 | 151 |
| undoing those | 1,397 | 160 |

On a simulated clock, ten minutes of such replacing meets no limit (`internal/owner/coats_test.go`).

## What it costs

- An attacker can pile short marks up until one commit costs a whole pass, and then lay the coat that this has paid for.
  So by argument, the worst work for one charge grows by one pass. No siege does that.
- A session that marks a book takes 4 kB, and up to 48 kB for where it has typed.
- Each cut starts afresh, at about five passes for a writer who is replacing. Cuts every few seconds would bring the wait back.
- All that is typed at one spot since the last cut is one place. Marking that over and over is charged as before.

## The sieges

`make bench-siege SIEGE='--for 7s'`, twice, beside 1.1 on an idle machine. It is the p99 until an honest edit is saved under attack, in ms,
and includes all else that has changed since.

| | dead text | nested comments | long marks | one-letter runs | laptops | manuscripts | unfinished |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.1 | 12, 12 | 16, 17 | 22, 23 | 13, 13 | 16, 18 | 12, 11 | 20, 13 |
| now | 9, 14 | 11, 10 | 12, 7 | **22**, 14 | 8, 10 | 7, 7 | 20, 6 |

The attacks got as far as before. But in one of two more runs on a shared machine, nested comments got 174,000 edits in, and not the usual
48,000; the p99 was 156 ms. Those marks are long, and are charged as before. The cut that stops them may have come late; that was not found out.
