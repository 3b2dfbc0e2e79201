# RK2. A word whose deletion is undone while a co-editor has its paragraph on the clipboard is left behind by the paste

**Found by** the audit of recorded calls, on real processes.

**How it showed.** Ben deletes "not " from "She did not sign it." Ann cuts that paragraph. Ben undoes his deletion. Ann pastes at the end. Both are online, on Node laptops. The result: "One.not ¶Three.¶She did sign it."

**Cause,** in release 1.2. `doing.parts` in `internal/view/step.go` takes along only characters whose ids are above `newest`, that is, those typed since the cut. The word is older, and was hidden at the cut, so it is not on the clipboard either. The passage is moved as two parts around it. This is not EG18: the paste is a real move.

**Fix.** A paste moves the passage as it now reads; see [rule 5](../what-writers-mean.md).

**Test.** `TestUndoGoesByIdentity`.
