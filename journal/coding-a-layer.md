# Coding a layer

A [layer](cold-layers.md) is worth having only if it is far smaller than the same facts in a snapshot's columns. Columns cannot use what the text above already says, so a cell is arithmetic-coded, each
answer from four mixed contexts. The libraries that we use offer such coders only for streams of bytes, so `internal/mixer` is our own, in 200 lines.

The first shelf asked about every character, and about every key in force there. This one stops only where the text above changes, at the ends of runs, and within 16 characters of a change that has no cue.
It considers 16 keys at most, and can reach any other. So no input makes it slow, and a wrong guess costs only bytes.

## What each part gains

Each row switches off one thing. The figures are the bytes of one block's cell, without the words that it spells.

| | hard, one window | hard, 14 rewrites | prose, one window | prose, 14 rewrites | typical |
| --- | --: | --: | --: | --: | --: |
| all | 8,286 | 35,021 | 10,867 | 30,949 | 24,829 |
| no guess that lost text had the marks of its replacement | 19,612 | 86,823 | 10,783 | 30,770 | 24,826 |
| no guess that a Hide is as long as the passage before it | 9,613 | 35,651 | 10,817 | 30,641 | 24,774 |
| one context, and no mixing | 8,630 | 37,201 | 12,539 | 38,312 | 25,769 |

**Both guesses serve only copies,** and cost prose 1% or less. The first shelf guessed by position, and one late insertion spoilt that for the rest of the book. Now the writer of a cell
looks for the shift at which the marks match, and says so, or that there is none. That also finds text which was cut and pasted within a block.

| other changes | gain |
| --- | --- |
| A name that ends in a number is coded from the nearest of 48 before it. | Prose with one away went from 1,763 to 1,544 kB, and with 30 from 11.3 to 9.6 MB. **Random ids gain nothing,** and the floor does not have this. |
| A death is coded as a few pins after the last birth, since hidden text dies when its grace ends. | The copy edit with 1,000 away went from about 231 to 215 kB. |
| 48 trails of ticks and not 16, and a far stamp starts a new one. | 5% of a cell of the copy edit with 100 away. |
| 1,024 trails for text, since a copy editor may make hundreds of passes in one window. | The copy edit with 10 away went from 227 to 216 kB. |
| Three open Hides are remembered, and not four. | 2% of the hard book's oldest layer. Seven were 3% worse. |

## Wrong guesses

- That a new context should start from the mixed prediction, as in PPM. Starting from a half is 0.3% smaller, and simpler.
- That cells would need a prior, built in or stored with each layer. Eleven blocks cost 3 to 7% without one. A built-in prior would have been trained on our own generators.
- That mixing would beat the block sort on the top's marks. The hard book's top is smaller than its snapshot, 378 against 442 kB, but we believe that its numbered names account for all of that.
  It is several times slower to load: a newcomer's thaw takes 2 s of CPU.
