# BI4: a file that a program edited further brought back deleted words

**Found by** somebody attacking the fix for IM2.

**How it showed.** As in [IM2](IM2-a-file-edited-further.md), through the API.

**Cause.** The text that a file stood for was kept only if the request said `with_version`.

**Fix.** It is kept for every import that changes something and names a version of the manuscript.

**Test.** `TestAFileThatAProgramEditsFurtherUndoesNoNewerWork`.

**Cost.** One more automatic version for each such import. With `--keep-versions 0` none is kept.
