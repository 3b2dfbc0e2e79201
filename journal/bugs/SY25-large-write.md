# SY25: a local write of over 128 MiB ended the process

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** SQLite panicked with "out of memory".

**Cause.** A value was passed whole, and copied, in a memory of 256 MiB.

**Fix.** Large writes and all copies are written and read in place, in pieces. The format is unchanged. Beyond SQLite's limit
of 1 GB the write fails with an error.

**Test.** `TestAVeryLargeEditDoesNotEndTheProcess` in `client`, which also reads it back with a later edit.
