# A book shows only when it can be written in

**The problem.** Release 1.4 [showed a long book in two steps before its engine had loaded](opening-at-once.md): a drawing of the first screen, and then an editor on a stored copy of the text.
Both looked like the open book, and neither behaved like it. The drawing dropped keys and clicks (EV1). The early editor lost its keys to a reload, and undid late (EV6). Its copy could jam a full disk (EO8).

**The rule.** From the first paint, each key, click and shortcut does what it would in the open book, and outlasts a reload as it would there.

**The choice.** Both steps are gone, with about 1,200 lines of code and tests. `opensEarly` is accepted, and does nothing. A browser's first start erases the stored copies. The packed lines stay.

## The attempt to make it exact

A drawing cannot show a key, so it had to go either way. For the early editor we built [a patch](../experiments/exact-early-editor/README.md) of about 40 lines, and gave it one try.
The page undid its own edits by their inverses, and wrote them to `localStorage` at each key. The next page replayed them if it had opened from the same copy.

| with the engine held back | result |
| --- | --- |
| type, undo, type | right |
| type, reload | right |
| type, undo, redo | **wrong:** the engine never heard of the words, so it has nothing to redo |
| type, close the tab; open the book while another tab's engine runs | **the words are lost** |

A redo could be built too, as a second implementation of undo. The loss is deeper. Keys in `localStorage` are positions in one copy, and any engine may move the book on without knowing of them.
They then have no exact place. Nor can a later page tell whether an engine stored them just before it died. So every engine would have to read and settle such notes before it syncs any book:
a second log of edits, outside the database's transactions and its fence. We did not build that.

## What it costs

`make bench-browser SEED=131`, with 100 keys, Yjs as the only peer, and 1.4 taking its turns as `--before`. It had four cores of a machine whose load was about 95, so trust the ratios.
The figures include the cost of [storing every page's session](fencing-tabs.md). Openings are the median of three, with the range, in milliseconds.

| | ordinary, 1.4 | now | marked, 1.4 | now |
| --- | --: | --: | --: | --: |
| the editor is open | 878 (513 to 1,031) | 1,312 (887 to 1,425) | 1,267 (1,219 to 1,395) | 2,526 (2,021 to 2,669) |
| the first key is painted | 965 | 1,372 | 1,369 | 2,639 |
| that key is on the disk | 1,140 | 1,403 | 1,946 | 2,680 |
| one's own key, p50 | 25 | 24 | 43 | 43 |
| a co-editor paints a key, p50 | 52 | 60 | 77 | 80 |

Yjs opened in 639 and 4,663. The first text is now the editor; 1.4's drawing came after 94 and 153 on quiet cores. Even the first stored key is later, since the page now builds its editor after the engine has loaded, and not meanwhile.
