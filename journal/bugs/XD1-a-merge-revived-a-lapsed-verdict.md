# XD1: a merge deleted words under a verdict that had lapsed

**Found by** a tester of [WB1](WB1-a-sweep-counted-as-an-edit.md)'s fix, on real processes. That fix caused it.

**How it showed.** Ann accepted the deletion of "not at all " while Ben typed "really " inside it. So the verdict lapsed, and the words showed in the export.
The file took Ben's word out again. If anybody had edited elsewhere, the merge deleted "not at all " too.

**Cause.** The merge took out of the file's text what any verdict of the base hid there, even one that had lapsed in the base.

**Fix.** The file's patch to the base clears the lapsed verdicts, as it does where there is no merge.

**Tried.** Counting only the verdicts that hide something in the base. The others then passed for the file's own, and hid the words again.

**Test.** `TestAMergeDoesNotReviveALapsedVerdict`, in internal/api.

**Cost.** [YA3](YA3-a-delta-file-imported-twice-hides-words.md), below, now shows after a merge too.

**Attacked.** On real processes, about 140 random imports in five formats, around verdicts that fit or had lapsed, lost no word. But if the file is a Delta, and the command imports it a second time, the lapsed verdict hides its words again (YA3).
Before this round that happened only where there was no merge.
