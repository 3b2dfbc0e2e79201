# WB6: the sweep deleted words that an offline undo had kept

**Found by** a tester of the clients, on real processes.

**How it showed.** Ann suggested deleting "not", and Ben accepted. When the sweep was in its second round, Ann went offline and undid her suggestion, so the word showed again.
Another editor swept it meanwhile. When she returned it was gone, with no notice.

**Cause.** An undo typed a copy of text that may be swept only if it took off a verdict's mark. But any change that spoils the fingerprint shows the text too.
By reading, an import also took off the notes of the sweep's rounds, by which the engine tells whether text may be swept.

**Fix.** An undo or redo replaces by a copy all text that is hidden before it, shows after it, and may be swept (`copyingRevealed`, in web/internal/engine/undo.go).
`blocks.ClearLapsed` keeps the notes of a verdict that still fits, as the editor does.

**Cost.** Such a step reads the whole manuscript. If two writers each show the same text in that way without seeing each other, it is there twice.

**Tests.** "an undo or redo that shows the text under a co-editor's verdict keeps it from the sweep", in web/test/suggestions.test.ts,
and `TestClearLapsedKeepsTheSweepsNotesWhileTheirVerdictFits`.

**Attacked.** The first case passes on real processes, but a tester found two regressions. The copy is made even while an offline co-editor's pin holds the sweep up,
and that co-editor's deletions and formats in the passage are then lost (XE1). And the copying is quadratic: in a full-size book, 2,000 characters stopped the engine for four minutes (XE2).
