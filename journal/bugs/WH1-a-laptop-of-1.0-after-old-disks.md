# WH1: a laptop of 1.0 that has synced with old disks brings its old text back

**Found by** a tester of the fixes, on real processes. A second tester cut it down from two losses to one.

**How it shows.** Ben changes one paragraph and deletes another, and then the store comes back on old disks. Ann, whose laptop is of 1.0, syncs with those, and
types nothing. Ben returns and is adopted. At Ann's next sync, the changed paragraph is there in both forms, and the deleted one is back. She is told, and nothing typed is lost.
It is exact if her laptop is of 1.1, or if Ben is back first. With 1.0 throughout, the text ends up doubled too, by Ben's fallback.

**Cause.** Ann's grant moves her to an entry that the old disks logged after the fork. The `Restore` entry says that the branch is this log's own only up to the fork.
Beyond that, 1.0's `Ledger.find` looks only at the terms of the adopted state, so her laptop takes its place for lost. Its fallback then has no base (`AddMissing`).
1.1 looks in both logs, so the owner sees nothing wrong.

It looks like AD3, but that one's proof does not apply: Ann is not behind, and no cut has been dropped.

**Tried.**

1. *Logging the `Restore` with this log's end, in place of the fork.* Ann is then exact. But a laptop of 1.0 that has read a little of the lost log falls back
   in her place, with the same harm. 1.0 knows one term for each index of a branch, and these two laptops need two.
2. *A bridge.* If the ledger includes a laptop's place and 1.0's rule denies it, the owner first answers with a `Term` and a `Restore` entry that were never logged. They move
   the laptop to a position of the present branch, before the last adoption. It is told to ask again, and a snapshot replaces them. This passes the test below. On real processes it
   is exact for both kinds of laptop, with saved and unsent edits, after the recovery has ended, and after two losses.

   It is not in this release, as nobody else has attacked it. Between the two answers, a laptop stands at a real position with a state that is not that position's. If it is cut off then,
   and the store goes back once more, it could be answered by the log from there. And the owner sends the bridge to laptops of 1.1 too.

**Test.** "laptops of 1.0 merge exactly, though one has synced with old disks", in `web/test/upgrade.test.ts`, is expected to fail. It runs 1.0's real client, and fails with the first attempt too.

**Closed in 1.2** by [refusing old programs](../one-full-stop.md).
