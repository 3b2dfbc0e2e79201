# UH1: a download that ends by closing passes for a damaged backup

**Open.**

**Found by** a tester of [UC2](UC2-a-broken-chunked-download-passed-for-damage.md)'s fix, on real processes. That fix did not cause it.

**How it shows.** A proxy sends the newest backup with neither a length nor chunks, and closes the connection early. `stet backup` exits 0, and prunes the only backup of lost work, encrypted or not. A restore fails loudly.

**Cause.** Such a break is a plain end of the data, so the backup is taken for damaged and passed over.

**Not tried.** Setting aside any backup that is passed over, or comparing what came with the listed size.

**Test.** `TestADownloadThatEndsOnlyByClosingIsNotTakenForADamagedBackup`, in cmd/stet. It is expected to fail.
