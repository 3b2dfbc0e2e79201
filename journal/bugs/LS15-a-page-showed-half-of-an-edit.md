# LS15: a page showed half of an edit

**Found by** the tester of the laptops.

**How it showed.** One edit of Ben's stated a new fee and deleted the old. Ann typed in the old sentence meanwhile, and for a moment her page had both
fees.

**Cause.** After a page had dropped an update, the next left the passage at its last key alone, so that a held key would starve nobody.

**Fix.** Every update is whole. After a drop it retains the last letter typed, and moves the rest of the text around that. Partial updates are
deleted.

**Cost.** If a key crosses the move of its own paragraph, the page is sent all the text that the paragraph has passed. While Backspace or Delete is
held within a passage that a co-editor has deleted or moved, and each key crosses an update, the page waits for a pause or the passage's end.

**Test.** `internal/view/pages_test.go`.
Two cases of `TestAHeldKeyKeepsNoCoEditorsTextAway` show that wait, and are marked as expected to fail.
