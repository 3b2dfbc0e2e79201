# BJ3: dropped text was deleted though a laptop that had just returned kept it

**Found by** somebody attacking the fix for KN2.

**How it showed.** Ben, offline, suggested deleting a sentence. Ann suggested a word inside it, and rejected that. Ben returned, but could not
send yet. His mark lay over her word, so for him it showed, and he accepted it. Ann's editor deleted it. 1.0 waited for him.

**Cause.** [KN2's sweep](KN2-tracked-changes-wait-for-everybody.md) judged each pin alone. Ben's old pin was older than the word, and his new one later than both rounds.

**Fix.** A laptop's newest pin says whether it may have seen the text, and its oldest whether all that it wrote has arrived.

**Test.** In `web/test/apart.test.ts`: "a laptop that has returned, and cannot send its edits yet, keeps dropped text that those make it see".
