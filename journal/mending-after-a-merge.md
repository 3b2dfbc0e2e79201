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
