# TV2: the repeat of an import answered with a version that was no base

**Found by** a tester of the fixes to versions, on real processes. [TO4](TO4-an-import-that-was-ahead-of-its-text.md)'s fix caused it.

**How it showed.** A server was killed just after an import was saved. The repeat answered 200 with a version. The file, edited further under that version, got 412.

**Cause.** An import's body has no place in the log until a note says that its changes are saved. Only the server that made them wrote that note.

**A first fix** had the repeat write it. A test then showed an older bug with the same cause, and a wrong answer: with no repeat, the file was edited further under its old stamp,
and brought back a word that a co-editor had deleted.

**Fix.** Before it sends anything, an attempt notes its laptop, its last edit and its body under its stamp. Any later file with that stamp reads from the ledger whether the attempt
was saved, and writes the missing note. An attempt whose row is forgotten counts as saved, as it does for a repeat.

**Tests.** `TestARepeatGivesABaseThoughTheServerDiedOnceAllWasSaved` and `TestAFileIsEditedFurtherAfterItsServerDiedOnceAllWasSaved`, in internal/api.

**Cost.** 80 bytes more for each import, for good.

**Attacked.** A tester reran the case on real processes, and none of 12 files was refused. But this fix caused UC1. An attempt that saved nothing counts as saved once its row is
forgotten, so the file, edited further, got 200 without its earlier changes, which were listed as imported before.
