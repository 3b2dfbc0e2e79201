# QS4: Enter after a slot that 1.2 had released panicked

**Found by** the tester of the operator's tools, after an upgrade.

**How it showed.** Under 1.2 two writers moved passages into each other's, and somebody then made any move. Afterwards Enter at the end of the freed passage killed the engine, every time.

**Cause.** `landing` took a slot that nothing holds, with a gap that something does, for one that is in a cycle now. It wrote a Move with no ranges. Release 1.2 had released the slot without its gap.

**Fix.** It writes no empty Move, and steps out of a gap that is still held, with a fence.

**Test.** `TestABlockFollowsASlotThatWasReleasedAlone`.
