# X28: four subjects could fill a partition's queue for large pushes (partly fixed)

**Found by** reading, during [the work on limits](../limits.md).

**How it showed.** With 64 MiB queued by four subjects, everybody's messages of over 4 KiB were told to come again.

**Cause.** The bound took no account of whose bytes were waiting.

**Fix.** A subject that has less waiting than one laptop may have is let in up to 128 MiB.

**Cost.** A partition may queue 64 MiB more. The bound for the whole node is the same.

**Still open.** Some dozens of subjects can fill that too. Nothing was tried about the memory that nested comments take.

**Test.** `TestAFewSubjectsCannotKeepOthersOutOfAPartitionsQueue`.
