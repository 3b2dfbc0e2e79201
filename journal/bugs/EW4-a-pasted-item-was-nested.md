# EW4: a pasted item was nested

**Found by** the tester of writing in the editor.

**How it showed.** An item that was cut and pasted before another made a sub-list of the two.

**Cause.** An item may start with any block, so the pasted list fitted inside it.

**Fix.** Items that are pasted in an item of their kind stand beside it.

**Cost.** None is known.

**Test.** `web/test/line-pastes.test.ts`.
