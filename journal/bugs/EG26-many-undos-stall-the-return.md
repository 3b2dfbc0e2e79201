# EG26: thousands of offline undos of one passage took minutes to sync

**Found by** the tester of the engine.

**How it showed.** After 4,000 the laptop had not synced in 60 s.

**Cause.** Each character listed all its unsent Hides and Keeps. That list was replayed and copied for each.

**Fix.** An unsent undo takes the place of the Hides that it undoes, and of the undos among them.

**Cost.** None.

**Test.** `TestUndoneHidesDoNotPileUp`.
