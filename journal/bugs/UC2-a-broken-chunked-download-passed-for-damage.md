# UC2: a broken download without a length passed for a damaged backup

**Found by** a tester of [TW1](TW1-a-broken-download-passed-for-damage.md)'s fix, on real processes.

**How it showed.** A proxy sent the newest backup in chunks, and broke off. `stet backup` exited 0, and pruned the only backup of lost work.

**Cause.** The S3 library's reader turns a break into a plain end, unless it was told a length.

**Fix.** The download reads the response's own body, so TW1's check sees the break. Nobody has attacked this fix.

**Test.** `TestADownloadThatBreaksOffIsNotTakenForADamagedBackup`, in cmd/stet, now breaks chunked downloads off too.

**Cost.** As for TW1: that run fails, and must be repeated.
