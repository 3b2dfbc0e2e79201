# PW7: a dragged picture moved the selected words in its place

**Found by** the tester of a writer's plain use.

**How it showed.** Some words were selected, and Ann dragged a picture. A program corrected one word before it and one after. At the drop the words moved, and the picture stayed.

**Cause.** ProseMirror forgets the dragged node after such a change. The drop then looked like one of the selection.

**Fix.** The plugin records that the drag began on a node. If that has been forgotten, the drop moves nothing, and the writer is told.

**Cost.** She has to drag it again.

**Test.** `web/test/late-actions.test.ts`.
