# AF3: a laptop that had left read the backup, without its own last edits

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** The audit's `restore-leavers`, seed 211: "a laptop does not show its own acknowledged edit". The laptop had left a
manuscript 1.6 s before the cluster was lost. It opened it again, and first synced 1.4 s after the restore. That view lacked 43 of its
own saved letters. None was lost in the end. An earlier run, with seed 5, had the same line.

**Cause.** A laptop that has left has no copy, so it is a newcomer. A newcomer reads the restored backup until a state is adopted.

**Fix.** The note that a laptop keeps of its leaving ([RC1](RC1-a-restore-brings-back-leavers-pins.md)) has a bookmark, if it had edited
(`replica/rejoin.go`). Its next first sync waits while a recovering log lacks those edits, and a co-editor of that time is still away.
It watches the ledger meanwhile, so it goes on as soon as a state is adopted. The service is unchanged.

The wait is no refusal, as a commenter's is, since that would make `Leave`, `WaitSynced` and `saved()` fail where they need only wait.
In JavaScript `open` waits for a first sync, so it now also resolves when this wait begins, as it does offline. The manuscript is
then `missing`. The API takes edits, but the example editor shows no page, and says why ([CB1](CB1-a-leaver-waited-for-nobody.md)).

**Tests.** `TestALaptopThatHasLeftDoesNotSyncWithoutItsOwnEdits` and the others in `client/rejoin_test.go`, `TestAWatchingLaptopAsksAgainNowAndThen`
in `internal/replica`, and "a laptop that has left waits for its own edits…" in `web/test/storage.test.ts`.

**Cost.** See the changelog. If the edits are lost for good, and a co-editor who joined after the backup never asks again, the wait lasts
until the recovery ends: the service cannot tell that laptop from one that is on its way.

**What it does not cover.** These still read the backup, as newcomers: a laptop that opens the manuscript only to read, one whose edits are held
only by a laptop that joined after it had left, one that left under 1.0 or over 1,000 leavings ago, and any laptop before a loss is noticed.
That is [BH2](BH2-some-leavers-still-read-the-backup.md), which is fixed in part.

**Attacked.** A cut after the backup made it wait for nothing ([BH1](BH1-a-leaver-waited-for-a-confirmation.md)). These held: a manuscript that is deleted
and made again, before the backup or during the wait; one that the backup lacks; a second restore during the wait; and the end of the whole cluster's recovery.
