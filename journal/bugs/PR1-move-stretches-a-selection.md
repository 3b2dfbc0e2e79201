# PR1: a co-editor's move stretched a selection

**Found by** a tester of the editor.

**How it showed.** Ann selected two words, and Ben moved one to the end of the book. Her next key deleted three paragraphs.

**Cause.** Each end of a selection followed its own character, and all between them was selected. Text that was typed or moved into the middle joined
it too.

**Fix.** All of its characters are followed, and the longest stretch that has no other text stays selected. That holds for a selected node and for
Select all too. Only while words are dragged does typing inside them go along, since a drop deletes nothing (QB5).

**Cost.** A selection has one range. So if a co-editor types inside it, even after Select all, it shrinks to its longer side, and a copy then has
only that. Nothing is added to a keystroke.

**Test.** `web/test/selections.test.ts`.
