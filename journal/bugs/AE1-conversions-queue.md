# AE1: exports, imports and versions queue for longer than in 1.0

This is a cost of the fixes. It gives no wrong answer, was found as the code was frozen, and **is not mended.** It has no test.

**How it showed.** The audit's `faults` run never passed. It broke no rule, but found no place to plant some of its errors.
That needs a call on a shared name which overlaps no other, in a history whose writes were all answered.

The same load then ran for 30 s with no faults, on 1.0 and on 44ff356 side by side, once, on a busy machine:

| | 1.0 | now |
| --- | --: | --: |
| median export, in ms | 62 | 234 |
| median import of a word, in ms | 137 | 538 |
| median list of versions, in ms | 67 | 255 |
| median list of manuscripts, which converts nothing, in ms | 29 | 43 |
| calls on shared names | 2,396 | 1,201 |
| those that overlapped no other | 289 | 43 |

On a busier machine the median export took from 0.5 to 1.9 s.

**Cause.** A server has two places for conversions, as in 1.0, but a call now holds one for longer. In 100 samples of a server's
stacks, 167 of the 200 places were held, and 482 calls waited for one. Of the holders, 64 were waiting for the child process in which
a conversion now runs, and 34 for an import's turn.

**What it leaves unproved.** On the final code, `faults` did not show that its judge would catch a wrong answer about a shared name.
Its histories were still checked. They are fewer: 46 in a run, with some 2,200 calls.

**What to try.** Let an import give up its place while it waits for its turn, and measure what a step in a child process costs.
