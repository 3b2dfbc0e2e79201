# Mending what a merge breaks

**Problem.** Three kinds of edit merged rightly as characters, and wrongly as what those stand for: the cells of a table, the content of an
inline node, and a verdict against one of release 1.1.

**Decision.** As with [ties](mending-ties.md), the laptop that is later in the log reads the other's edit while its own is unsent. It compares the
text before and after, and writes what is missing (`internal/replica/crossed.go`). No stored entry reads otherwise, and every client gets it.

| option | result |
| --- | --- |
| An open editor moves cells home. | Built. Law 5 broke in 0 of 100 histories, and in 1 with deletions. But Go, Node and the API got nothing, and each new paragraph from a co-editor cost a pass over the book. |
| **The later laptop does.** | Built. It also gives one row the cells that it lacks, if no row has every column, which was that one failure. An editor could not, since every open one would insert them. |
| Readers place cells by id. | Argued. Stored tables would read differently, and the binding needs blocks in stored order. |
| Inline content is stored as characters. | Not built. It is the only exact cure for an inline node, and changes every reader and converter. |

The ids count only in a table that followed them before the merge, since a program may use any. Nested tables are left alone, and so are the
columns of a table with spans.

The first version took all of a table's blocks to be equally deep. The binding's random histories made it panic, on a table that a co-editor had
put in a quotation. `blocks/torn_test.go` now mends tables with any paths.

## Comparing the two sides

The first mends saw only the laptop's text and the merged one, and trusted every path. So they moved body text to wherever a stale marker pointed (QQ3, QQ8).
Now paths are corrected first, from what each side had (`internal/replica/sides.go`).

| rule for a new break | result in Chromium |
| --- | --- |
| It follows the letter that was before it. | 3 of 6 cuts and pastes. Probably the cut arrives as a commit of its own, so that the letter has gone by the paste. |
| **That, or it follows the other side's block that it splits.** | 6 of 6. |

A laptop that finds its own edits in a snapshot has no second side. It mends notes from the text as it was before those edits, and leaves
the rest (QQ5).
