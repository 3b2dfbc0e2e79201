# QV1, QV2: a cut took back a saved change of an image

**Found by** the tester of the fix for [GR15](GR15-words-in-marks-outlast-erasure.md). No release had it.

**How it showed.** An image was changed and deleted. After a cut, an offline undo or move brought it back with its old source and description. And an old offline value beat a newer one that an undo had brought back.

**Cause.** The cut erased the only copy of the winning value, and its rank, while a pinned laptop knew only an earlier one.

**Fix.** The ledger records the last window that changed any wording. Cuts erase none while a pin from then or before is held. So every Keep carries the erased value, and every late mark outranks that.

**Cost.** GR15 stays open for such books. When erasing begins again, a shelf rewrites all of its blocks once.

**Test.** `TestACutTakesBackNoChangeOfADeletedImage`.
