# AU3: repeating an import brought back words that a co-editor had deleted

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A file was imported, a co-editor deleted a word that it added, and a repeat put it back.

**Cause.** Nothing recorded the import, so "added and deleted" looked like "not yet added".

**Fix.** Before it sends anything, an attempt notes its stamp, its content's digest, its laptop and its last edit, as hashes in
the versions' log. The ledger says how much that laptop saved. A repeat of an import that was saved, or of which that is not
known, edits nothing: 200 if all its changes are there, and otherwise 412. See `internal/api/once.go`.

**Test.** `TestARepeatedImportUndoesNoNewerWork`, `TestARepeatAfterAnAttemptWasCutShort`.

**Cost.** Two more writes for each import. The format is unchanged. About the last 500 imports of a manuscript are remembered,
which is more than it keeps bases for. With `*`, or `--force` and no version, a repeat replaces the text again, as asked.

**Attacked.** A retry after the ledger had forgotten the attempt found [BI5](BI5-a-late-retry-dropped-the-comments.md).
