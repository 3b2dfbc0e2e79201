# QL5. Two writers replace one word in turn and both undo, and one letter is left

**Found by** the tester of [EW9's fix](EW9-undone-replacements-left-a-deleted-passage.md), which caused it.

**How it showed.** "rained" became "snowed", and then "blew". After both undos the text read "It s hard."

**Cause.** As in [QL1](QL1-undo-failed-once-a-stray-letter-was-removed.md).

**Fix.** The old word comes back. The undo also moves a co-editor's word out of it (`clearOldWords`).

**Test.** `TestUndoBringsNoOldWordOutOfADeletedPassage`.
