# OT13: a restore claimed the newest partition's time

**Found by** the tester of the operator's tools.

**How it showed.** It said "as of" a time long after edits that it lacked.

**Cause.** The time was the latest of the manifests'.

**Fix.** It is the earliest, and the command gives both.

**Cost.** An idle partition makes it look older than it is. Dating idle partitions was rejected: the archive would never rest.

**Test.** `TestAnArchiveIsAsOldAsItsOldestPartition`.
