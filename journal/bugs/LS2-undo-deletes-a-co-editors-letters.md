# LS2. Undo deletes letters out of a co-editor's saved sentence: "The inn was warm and bright." becomes "innwarmbright"

**Found by** the tester of laptops' storage, on real processes.

**How it showed.** Ann's sentence is saved. While she is offline with no pin, Ben deletes it and types his own, and cuts pass. She returns with nothing unsent, and presses Undo. The result: `We left.innwarmbright`, in the service. Nobody gets a notice.

**Cause,** in release 1.2. text/cursor.go, `Doc.Replace`, and text/ids_carry.go, `carryIDs`. With no pin the patch is `delta.Diff` of the two texts, and whatever that retains keeps its ID. So Ben's equal words get the IDs in Ann's undo stack.

**Fix.** The text counts each time that its IDs come from comparing, or that a fallback has made edits again (`Doubts`). A writer then gives up its steps and its clipboard, but for the newest deletions, whose undo takes nobody's words. So after a fallback less can be undone. A cut whose number a restored store has used again counts as unknown too.

**Test.** `TestUndoTakesNoWordsThatOnlyReadLikeOnesOwn`, and the story `undo-after-a-cuts-number-is-used-again`.
