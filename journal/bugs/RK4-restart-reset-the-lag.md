# RK4: a restart reset the archive's lag

**Found by** the tester who recorded calls under faults.

**How it showed.** In an outage, a rolling restart took the lag from 43 s to 4 s.

**Cause.** Each owner counted from its takeover, and could not ask the archive.

**Fix.** While a partition is 5 s behind or more, the store says since when.

**Cost.** Two small writes for each partition and outage. An owner that dies in the first 10 s leaves no note.

**Test.** `TestANewOwnerDoesNotClaimThatTheArchiveIsUpToDate`.
