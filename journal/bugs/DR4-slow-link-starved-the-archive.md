# DR4: a slow link starved the archive

**Found by** the reviewer of outside services.

**How it showed.** Most uploads were cut off and repeated.

**Cause.** Deadlines were the callers', on total time, or missing.

**Fix.** `repository/progress.go` fails a call after 10 s with no progress. Bytes that may be in buffers get the time that a shared link of 32 KiB/s would need.

**Cost.** A call that hangs in the kernel keeps a thread, up to 1,024 of them.

**Test.** `TestACallFailsOnceNothingMoves`, `TestUploadsThatShareASlowLinkAreNotCutOff`.
