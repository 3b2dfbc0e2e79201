# WB6: the sweep deleted words that an offline undo had kept

**Found by** a tester of the clients, on real processes.

**How it showed.** Ann suggested deleting "not", and Ben accepted. When the sweep was in its second round, Ann went offline and undid her suggestion, so the word showed again.
Another editor swept it meanwhile. When she returned it was gone, with no notice.

**Cause.** An undo typed a copy of text that may be swept only if it took off a verdict's mark. But any change that spoils the fingerprint shows the text too.
By reading, an import also took off the notes of the sweep's rounds, by which the engine tells whether text may be swept.

**A failed attempt.** An undo or redo replaced by a copy all text that was hidden before it, showed after it, and might be swept. `blocks.ClearLapsed` kept the notes of a verdict that still fitted.
The word was then kept. But the copy was made also while an offline co-editor's pin held the sweep back, and it undid that co-editor's edits in the text ([XE1](XE1-a-late-undo-reverts-offline-edits.md)).
That happened in plain use, with the one who undoes online. The copying could also stop the engine for minutes ([XE2](XE2-an-undo-stopped-the-engine.md)). So the attempt was undone.

**Why the undo cannot choose.** Ann, offline, sees the same whether Cy stays away and has edited the text, or returns and lets the sweep finish. The first needs no copy, and the second needs one.
A fix would have to decide when she returns, and type again only what has been swept. That was not built.

**Tests.** The eight "text that shows again by…", in web/test/suggestions.test.ts. The four with two or three cuts are expected to fail.

**Since closed.** See [verdicts as Hides](../verdicts-as-hides.md).
