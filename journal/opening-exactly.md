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

A long book shows at the moment that its first key could reach the disk before. Under 1.4 its first screen showed after 0.1 to 0.15 s, and that key was stored after 0.9 to 1.7 s.
