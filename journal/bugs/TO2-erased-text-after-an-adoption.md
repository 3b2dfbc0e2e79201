# TO2: erased text came back in a version after an adoption

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a restore, Ann deleted a libel, all versions were erased, and she deleted a chapter. Then Ben's laptop returned and was adopted.
A new version had the libel.

**Cause.** An erasure noted its position in the log. An adoption logs all that was saved since the restore again, at other positions. There the two deletions were one run.

**Fix.** An erasure notes each writer's last edit too, whose stamp is the same wherever it is logged. A search forgets all that it has found before such an edit,
back to the last adoption. That covers fallbacks, and runs that are divided otherwise the second time. [TC2](TC2-a-reading-from-before-an-erasure.md) is the same rule for requests.

**Test.** `TestErasedTextDoesNotComeBackWhenAnAdoptionLogsItsDeletionAgain`, in internal/backup.

**Cost.** 8 bytes for each writer since the last cut, until the notes are thinned out. An owner of 1.0 ignores them.

**Attacked.** A tester reran the case on real processes, and made six random runs of deletions, restarts, cuts, erasures, restores and adoptions. No erased text came back in a listed version.
