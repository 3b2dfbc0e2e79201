# BR3: erased text came back in a later base

**Found by** somebody attacking the fix for SY3.

**How it showed.** After a restore, a libel was deleted and all versions erased. A laptop of the lost log then returned. The text stayed
right, but the laptop's state was stored as a base, libel and all, where no list shows it.

**Cause.** An erasure noted only the bases that the archive had just then.

**Fix.** It notes the manuscript's branch. No state that lacks that branch is stored afterwards.

**Tests.** `TestErasedTextDoesNotComeBackInALaterBase`, `TestAnErasureSparesTheBasesOfALaterRestore`.

**Cost.** After an erasure, the remaining laptops of that lost log have no stored base.
