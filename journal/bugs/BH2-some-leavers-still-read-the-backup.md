# BH2: some laptops that had left still read the backup, without their own last edits

**Still open.** It is what the fix for [AF3](AF3-a-leaver-reads-the-backup.md) leaves. No fix for this part has been built.

**How it shows.** During a recovery, a laptop opens a manuscript that it had edited and left, and syncs without its last edits.
Nothing is lost: they show once a co-editor brings them back.

**Cause.** The laptop does not wait if it only reads, since a reader's ask logs nothing, and so no ledger tells it of the recovery.
It does not wait for a co-editor who joined after it had left, since it does not know of that one. It has no bookmark if it left
under 1.0, or over 1,000 leavings ago. And nothing waits before a loss is noticed, as in [AD3](AD3-catching-up-from-old-disks.md).

**A fix to try.** An answer could tell a reader that a recovery is open. To cover later joiners, the laptop could wait until the recovery ends,
whoever is back. But then every laptop whose edits are lost for good saves nothing in that manuscript for up to 14 days.

**Tests.** `TestALaptopThatHasLeftDoesNotReadWithoutItsOwnEdits` and `TestALaptopThatHasLeftWaitsForALaterJoiner` in `client`, which are expected to fail.
