# UC2: a broken download without a length passed for a damaged backup

**Found by** a tester of [TW1](TW1-a-broken-download-passed-for-damage.md)'s fix, on real processes.

**How it showed.** A proxy sent the newest backup in chunks, and broke off. `stet backup` exited 0, and pruned the only backup of lost work.

**Cause.** The S3 library's reader turns a break into a plain end, unless it was told a length.

**Fix.** The download reads the response's own body, so TW1's check sees the break.

**Test.** `TestADownloadThatBreaksOffIsNotTakenForADamagedBackup`, in cmd/stet, now breaks chunked downloads off too.

**Cost.** As for TW1: that run fails, and must be repeated.

**Attacked.** On real processes, a download with a length or in chunks that broke off failed the run, and the backup stayed, encrypted or not.
Restores of 2.9 MB through such a proxy gave the same texts, and failed loudly when broken off. A download that is framed only by closing the connection still passes for damaged ([UH1](UH1-a-download-that-ends-by-closing.md)), as before.
The changed test keeps all its earlier cases.
