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

## On an idle machine

Three runs, with the releases side by side on eight cores each; medians in ms, without pauses / with them:

| | new import | changed import | export as Markdown | as HTML |
| --- | --: | --: | --: | --: |
| 1.0 | 30 / 28 to 29 | 37 / 33 to 36 | 9.5 to 10 / 3.9 to 4.5 | 6.8 to 7.2 / 2.5 to 3.0 |
| 1.1 | 46 to 47 / 45 to 46 | 51 to 52 / 48 to 49 | 21 to 22 / 18 to 19 | 20 / 16 to 17 |
| now | 14 to 16 / 14 to 16 | 21 to 24 / 21 to 25 | 4.9 to 6.0 / **5.4 to 6.3** | 3.5 to 4.2 / **3.9 to 4.6** |

An export after a pause is still 1.5 ms behind 1.0, which converted in the server itself. The very first import takes 31 to 42 ms, against 27 to 34.
