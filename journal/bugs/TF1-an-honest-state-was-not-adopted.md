# TF1: an honest state was merged instead of adopted

**Found by** a tester of the fix for [NB1](NB1-a-longer-stream-stood-for-another.md), on real processes. That fix caused it.

**How it showed.** Ben typed in ten starts and pushed without an answer. After a restore he sent those edits again, and typed in nine more starts.
Ann's state, which had the first ten, was merged by paragraphs, and one paragraph was there twice.

**Cause.** Her state had forgotten the writer of the first item that Ben had sent again. The adoption then compared the two rows, and this log's had forgotten where hers ended.

**Fix.** It no longer asks this log's row for a writer. The entries that are logged again name their own, and a state always remembers its last one. So where the state has forgotten
a writer, the laptop's next entry decides, and only doubt about its last entry refuses the state.

**Test.** The story `recovery-adopts-edits-that-many-runs-have-sent-again`. NB1's tests still show the refusal that is needed.

**Cost.** None is added. A state is still merged if a laptop's stream there is longer than this log's by eight writers or more, and this log has some of it since the restore.

**Attacked.** On a real server the case passes with 2, 9 and 20 starts after the restore, and three stories of NB1 still keep their words. A tester found nothing.
