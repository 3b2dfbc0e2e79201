# HU2: a base that was ahead of its text made a laptop drop saved edits

**Found by** a fresh reader who was attacking the fix for BR1.

**How it showed.** Ann's state was merged while a backup was being made. The backup had the text from before, and her base from after.
When it was restored, Ben offered the same edits, was told that they had been merged, and dropped them. Only his copy had them.

**Cause.** A base means "the log has this", but is stored apart from the log. Old disks can part the two as well.

**Fix.** A base names the place in the log from which that is true, and counts only if the log has that place.

**Test.** `TestABaseThatIsAheadOfItsTextHidesNoEdits`, in client.

**Cost.** Some 20 bytes for each base.

**Attacked.** Random restores and old disks found the same mistake in the laptop, which is HV6.
