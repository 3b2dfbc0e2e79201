# EG19. An undo seconds after its deletion types a copy, because a co-editor had deleted the passage too and undone that

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann deletes a paragraph. Ben, offline, deletes it too, undoes that, types and undoes three times, and returns. One cut comes. Ann undoes. Cal, offline, has changed "100" to "250". The result: "One.250¶The fee is 100."

**Cause,** in release 1.2. A cut closes a character once its LAST Hide is superseded (docs/formats.md), even if that one was undone and another writer's still stands.

**Fix.** An undo first hides again with generation 0, so its writer's later Hides cannot end a co-editor's grace. That is one more edit for each undo.

**Test.** `TestUndoGoesByIdentity`.
