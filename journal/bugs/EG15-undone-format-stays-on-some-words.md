# EG15. A format that was undone stays on a co-editor's words

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann links a sentence, or takes off its bold. Ben has typed "red " in it offline, and returns; or he deletes some of it, and later undoes that. Ann undoes. The result: "red " is still a link, or is the only word that is not bold.

**Cause,** in release 1.2. `doing.format` takes back a mark only on the characters that it first covered and that show now, though the mark covers a range.

**Fix.** Undo and paste go by identity, and reach hidden text and what was typed within; see [rule 5](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestUndoGoesByIdentity`.
