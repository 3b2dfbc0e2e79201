# Two ways in which one book held up another tab

**The problem.** `make bench-siege-browser`, run beside 1.1, showed a step back. While long marks poured into one book, typing in
another was acknowledged after 1,060 ms at p99, against 61 to 67. I suspected [the new charge for marks](coats.md), but a build from
before that took 794.

| long marks; ms at p99, on a shared machine | | the worker's longest step |
| --- | --: | --: |
| 1.1 | 66 to 171 | |
| before | 1,012 | 888 |
| a page's long update is made in a task | 332 to 1,258 | 214 |
| and its loops can be interrupted | 465 to 711 | 61 to 137 |
| and its lists are not copied | 470 to 553 | |
| and a flood of messages gets one poll | **78, 91** | |

`Page.Offer` combined all the changes that a page lacked in one step. Mending that shortened the steps, and left the p99. Printing when the
slow keys were typed showed why: all came in the attack's first half second. Each message was followed by a poll, and each poll gives slow
work a slice. So a key waited behind a slice for every message in the queue.

**Dead text is still worse than in 1.1:** 81 and 152 ms, against 47 and 64. The longest step in its trace is `Text.matches`, outside any task.
Before these changes, nested comments took 485 and 834 against 528 and 1,383, and one-letter runs 463 and 762 against 748 and 784.
Those two were not timed again.
