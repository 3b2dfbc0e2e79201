# EG26: thousands of offline undos of one passage took minutes to sync

**Found by** the tester of the engine.

**How it showed.** After 4,000 the laptop had not synced in 60 s.

**Cause.** Each character listed all its unsent Hides and Keeps. That list was replayed and copied for each.

**Fix.** An unsent undo and its Hides take the place of equal ones just before them. A first version kept only the undo. By reading, that would show text which a ninth writer's Hide keeps hidden.

It came back when undos got a claim: each Hide then listed the undo before it as seen, so none was equal. Now a Hide also repeats one that has seen less (`text/undone_hides_test.go`).

**Cost.** None.

**Test.** `TestUndoneHidesDoNotPileUp`.
