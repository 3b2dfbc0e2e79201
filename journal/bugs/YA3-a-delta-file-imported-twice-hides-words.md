# YA3: a Delta file that is imported twice revives a lapsed verdict

**Found by** a tester of the fixes, on real processes. [XD1](XD1-a-merge-revived-a-lapsed-verdict.md)'s fix caused it for merges. Without a merge it is older.

**How it shows.** Ann accepted the deletion of "not at all " while Ben typed "really " inside it, so the verdict lapsed. A Delta file took Ben's word out again. Its first import kept "not at all ".
The command stamped the file and, run again, left "He was guilty." Nothing was listed, and an editor may then delete the hidden words. The version from before the import has them.

**Cause.** The file still has the mark `dropped`, which now fits. Its new stamp names a text from which that mark was cleared. So the mark counts as the file's own verdict, which a Delta may give.

**Attempt.** Stamp a Delta file with its own text, mark and all. On real processes both imports then kept the words, with and without a merge. But the words are hidden in that version, so the manuscript's pass for a co-editor's.
If the file then deleted them, the import succeeded and left them in, and listed nothing. If it changed one of them, it was refused. Both work without the attempt, so it is not in the release.

**Tried.** Undoing XD1's fix deletes the words at the first import, in Markdown too. That is worse.

**Test.** `TestADeltaFileThatIsImportedTwiceDoesNotReviveALapsedVerdict`, in internal/api, is expected to fail.

**Since closed.** See [verdicts as Hides](../verdicts-as-hides.md).
