# ED11: undoing a verdict doubled the text

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** If a co-editor kept the text or typed in it, the original showed beside the undo's copy.

**Cause.** An undo always typed hidden text again, in case an editor was deleting it.

**Fix.** An undo takes the mark off in place, which is as safe as a keep until the sweep's first round can have ended. After that it
replaces the original with a copy, and once the text has been deleted it types it again (`web/internal/engine/undo.go`).
Always replacing it was rejected: two people who both undo would double it, and a redo would beat a keep.

**Test.** The two tests of undone verdicts in `web/test/editing.test.ts`; "a verdict is undone in place…" and the next in `suggestions.test.ts`.

**Cost.** Two people who both gave one verdict, and both undo it cuts later, each bring a copy back, as with any deletion.

**Attacked.** By reading, for an undo in place that a sweep could overtake, with notes that are late or unseen. None was found.
