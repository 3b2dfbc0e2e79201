# BI8: a half-made import cannot always be finished once somebody else has edited

**Found by** somebody attacking the fix for AU16.

**How it showed.** A server died during an import, and a co-editor typed. The repeat got 412 and changed nothing. The half stays
until somebody restores the version from before it, or imports with `--base '*'`.

**Cause.** The ledger says how many ticks were saved, and a replay on the bare text turns that into a place
([AU16](AU16-half-an-import.md)). The real edits can have other marks, as beside a link whose end was deleted. One such edit
anywhere makes the replay untrusted.

**Fix.** Nothing is replayed any more. Before an attempt sends its edits, it stores what each does to the real text (`internal/api/steps.go`). A repeat
applies those that the ledger says were saved, and merges from there. That is exact after any edit, also in the middle of a change. The steps
hold lengths and hashes, and no text. A book with long comments, whose start was never found, is covered too.

Noting only the change in which each push ends was the other way. A push can end between a word and the edit that takes an inherited link off it, and
the repeat would have left that link as a co-editor's.

A repeat is still refused, and changes nothing, if the rest truly conflicts with the newer work, or the version from before the import is not kept.

**Test.** `TestAHalfMadeImportIsFinishedInABookWithAHistory`, `TestAnImportIsFinishedAfterWhicheverEditItsServerDies` and
`TestAHalfMadeImportIsFinishedUnderLongComments`, in internal/api.

**Cost.** An import of more than one edit makes two more writes, to a small log beside the versions.

**Attacked.** Six imports were cut short after each of their edits, 75 in all, and repeated after a co-editor had typed: tables, a move, lists, marks, footnotes
and characters outside ASCII. Each came out as the file says. Suggestions were not tried. The real binary of 1.0 ran and backed up a cluster that held the steps of a killed import.
