# QY2: a table in a footnote could not be undone

**Found by** the tester of the clients. It was new in 1.3.

**How it showed.** Table, amid an imported note's words, and then Undo: the table stayed.

**Cause.** An undo spares a container that it made if others have written in it. The edit had opened the note again after the table, and given it the end marker that it lacked. So the note passed for new, and its own words for a co-editor's.

**Fix.** A container in which the insertion begins is older than that.

**What failed.** I first asked whether the insertion ended the container before it opened it. It does not, and the tester's case still failed.

**Cost.** None is known.

**Test.** `TestAnUndoJoinsTheNoteThatATableHasParted`.
