# EG26: thousands of offline undos of one passage took minutes to sync

**Found by** the tester of the engine.

**How it showed.** After 4,000 the laptop had not synced in 60 s.

**Cause.** Each character listed all its unsent Hides and Keeps. That list was replayed and copied for each.

**Fix.** An unsent undo and its Hides take the place of equal ones just before them. A first version kept only the undo. By reading, that would show text which a ninth writer's Hide keeps hidden.

**Cost.** None.

**Test.** `TestUndoneHidesDoNotPileUp`.
