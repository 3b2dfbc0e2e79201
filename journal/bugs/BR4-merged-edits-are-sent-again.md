# BR4: a laptop sent edits again that a merge had brought in

**Found by** somebody attacking the fix for SY3.

**How it showed.** Ben pushed a paragraph, and read nothing of the lost log. Ann had read it, and was merged after the recovery.
Ben then pushed it again. It was there twice, with no mark and no notice.

**Cause.** A merge writes under a member of its own, so Ben's count did not include the paragraph, and his outbox still fitted.

**Fix.** A merge retires each laptop whose stream has not gone another way since the restore, and that has more edits in the merged state than in the log. It then falls
back, and the fallback sees what the text has. Those that have read the lost log had to fall back anyway.

**Test.** The story `recovery-merges-edits-that-their-laptop-still-holds`.
A retired laptop counts as gone, so `TestMergesDoNotFillTheLedger` met the same bound one merge sooner. It now counts the rows themselves.

**Cost.** Such a laptop's other unsent edits are merged by paragraphs too.

**A second way.** At first a laptop was spared if it had asked since the restore. One that was cut off between its ask and its push then doubled
its edits. Its stream's last writer now tells. The story is `recovery-merges-edits-of-a-laptop-that-has-only-asked`.

**Attacked.** A random test on a real server and laptops mixed restores, old disks, deletions, discards, imports, versions and images, in 3,600 runs. None doubled an edit after a single disaster.
