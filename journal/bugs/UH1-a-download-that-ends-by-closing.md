# UH1: a download that ended by closing passed for a damaged backup

**Found by** a tester of [UC2](UC2-a-broken-chunked-download-passed-for-damage.md)'s fix, on real processes. That fix did not cause it.

**How it showed.** A proxy sent the newest backup with neither a length nor chunks, and closed the connection early. `stet backup` exited 0, and pruned the only backup of lost work, encrypted or not.

**Cause.** Such a break is a plain end of the data, so the backup was taken for damaged. But the root, as of [TW1](TW1-a-broken-download-passed-for-damage.md) and UC2, was that a backup which was passed over could be pruned.

**Fix.** Every backup that the command looks at is set aside, unless the new one is shown to cover it. Why it could not be read no longer matters.

**Test.** `TestABackupThatIsPassedOverIsNeverPruned`, in cmd/stet. It replaces the marked test, which asked that the break be told from damage. It checks instead that the backup stays, with and without encryption.

**Cost.** A backup that really is damaged at its start stays until it is deleted by hand, as does a FILE that is no backup. So does a whole series that 1.0 encrypted, and not just its last.

**Attacked.** On real processes, a proxy closed the download after every third byte of the first 330, with and without encryption, and the listing at 11 places. The backup stayed each time.
The new test fails without the fix, and is as strict as the one that it replaces. Nothing was found.
