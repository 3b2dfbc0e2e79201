# LS15: a page showed half of an edit

**Found by** the tester of the laptops.

**How it showed.** One edit of Ben's stated a new fee and deleted the old. Ann typed in the old sentence meanwhile, and for a moment her page had both
fees.

**Cause.** After a page had dropped an update, the next left the passage at its last key alone, so that a held key would starve nobody.

**Fix.** Every update is whole. After a drop it retains the last letter typed, and moves the rest of the text around that. Partial updates are
deleted.

**Cost.** If a key crosses the move of its own paragraph, the page is sent all the text that the paragraph has passed.

**What that broke.** While Backspace was held in a passage that a co-editor had deleted or moved, there was no last letter to retain, and the page dropped every update.
It now takes the second one less the letters that it has erased, and tells the engine which. Retaining the passage instead would show its old marks, or half an edit again.

**Test.** `internal/view/pages_test.go`, `TestAHeldKeyKeepsNoCoEditorsTextAway` and `web/test/crossing.test.ts`.
