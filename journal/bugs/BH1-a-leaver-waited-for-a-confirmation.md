# BH1: a laptop that had left waited, though the backup had all its edits

**Found by** somebody attacking the fix for AF3.

**How it showed.** In an attack on the fix for [AF3](AF3-a-leaver-reads-the-backup.md). Ben edits, a backup is made, a cut is taken, and he leaves.
After a restore he opened the manuscript again, and got no text and saved nothing while a co-editor was away: at worst for the whole recovery.

**Cause.** The bookmark had the length of his stream. That counts confirmations of cuts as well as edits.

**Fix.** It has the stamp of his last edit, and he waits only if the ledger lacks that. It costs about 10 bytes more in a bookmark.

**Test.** `TestALaptopThatHasLeftWaitsForNothingButItsOwnEdits` in `client`, which now has a cut after the backup.
