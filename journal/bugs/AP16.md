# AP16: a revert left a Word file's comments, and listed nothing

**Found by** a tester of the API.

**How it showed.** The wrong Word file was imported, and that was reverted. Its confidential remark stayed among the threads, a query that it had resolved stayed resolved, and `skipped` was empty.

**Cause.** An import makes a second commit, to `NAME/comments`. A revert knew only of the first.

**Fix.** With the version from before it, an import notes each thread that it is to change. A revert lists those that still exist in `skipped`, each with its `thread`. The command and the editor say so.

**What is left.** The remarks are listed, and not taken back: somebody has to delete or reopen them. Imports from before release 1.5 have no such notes, so their reverts list no threads.

**Cost.** Eight bytes among the versions for each thread that an import changes, and a reading of the comments for each revert.

**Test.** `TestARevertListsTheThreadsThatTheImportChanged`.
