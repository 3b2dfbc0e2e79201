# CP1: after a backup, each write through the API pinned its cut

**Found by** the tester of compaction, on real processes.

**How it showed.** A backend set a key of the metadata between cuts. Each cut left a pin named `backup/leavers`, and a book grew to 708 kB, against under 200 kB without the calls.

**Cause.** The API writes as a laptop that joins and leaves. A leaver's cut is kept until the next backup, since it may offer its copy after a restore.

**Fix.** The API's laptops keep no copy, so nothing is kept for them. No other laptop can take their names.

**Cost.** None. Pins that exist already go at the next backup, or after 30 days.

**Test.** `TestWritesThroughTheAPILeaveNoPinsAfterABackup`.
