# Small imports and exports

**The problem.** A small export over HTTP took three to four times as long as in 1.0.

**The wrong guess** was the child process in which each step has run since 1.1. But a child that has stayed small is already kept
for the next call, and the first export took 19 ms against a median of 18.

**The cause** was the choice between a small slot and a large one. It asked for the manuscript's ledger and then for that of its
comments. An owner answers `Stat` only after a commit, so that it tells of nothing unsaved, and each commit lingered. An export
thus waited for three commits, where 1.0 waited for one.

A size needs no such certainty: the manuscript could always grow between the answer and the load. So `link.Glance` answers from
the owner's memory at once. The text is still read by a laptop that syncs, and the children and their limits are untouched.
Asking for both ledgers side by side would have left one commit too many.

`bench/small_files.py`, with 30 ms between requests and the disk in memory, on an overloaded machine; medians in ms:

| | new import | changed import | export as Markdown | as HTML |
| --- | --: | --: | --: | --: |
| 1.0, in three runs | 29 to 31 | 37 to 42 | 3.9 to 4.9 | 2.5 to 4.1 |
| before | 41 | 51 | 18 | 15 |
| with `Glance` | 39 | 47 | 5.9 | 4.4 |
| and with commits that linger only under load | 17 | 35 | 9.3 | 6.8 |

The last exports show the machine's noise. The first request after ten quiet seconds still starts a child, for 10 to 30 ms.
Keeping one for ever would leave the last user's text in its memory for as long.
