# HA6: a merge after a loss had no base

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** The store came back with old disks, and the manuscript was cut or written in before a laptop showed that. The laptop could not be adopted,
and added each paragraph that the service lacked. So all that the lost log had changed was there in both forms, and what either log had deleted was back.

**Cause.** The only base was the old disks' log as it stood when the recovery began, and the lost log had never been at that position.

**Fix.** A base counts if the state has all of its edits, whatever other entries the two have (`Ledger.Contains`). After a loss, the merge also tries the
log as it is now, and as it was where the two parted. If people have written and a cut has followed, there is still no base.

A wrong base would delete text, so the members' rows now prove less than they did for [HA1](HA1-an-adoption-dropped-what-old-disks-had-saved.md). A ledger
that may have forgotten an editor is never counted in full. A longer stream whose writers are forgotten does not count for one with a later ask.

**Tests.** `TestOldDisksThatWereOnlyCutAreTheBaseOfAMerge` and `TestThePlaceWhereTwoLogsPartedIsTheBaseOfAMerge`, in client;
`TestALongerStreamDoesNotCountForOneThatWasWrittenLater` and `TestALedgerThatHasForgottenAnEditorIsNotCountedInFull`, in manuscriptlog.

**Cost.** Such a merge makes the lost log's deletions, with the limits of any late merge.
