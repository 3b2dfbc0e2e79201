# EG28. A move that is redone after a cut leaves a co-editor's words behind

**Found by** a tester's random undos, in 1 of 1,000 histories.

**How it showed.** Ben added plain words after the bold end of a paragraph that Ann had moved. She undid, a cut came, and she redid. His words stayed.

**Cause.** The undo remembered the passage's last record, which was his fence. The cut took that one's name, so the redo went by position.

**Fix.** It remembers the last record that is not deleted.

**Test.** `TestAMoveIsRedoneWholeAfterACut`.
