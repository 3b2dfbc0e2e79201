# LD7: a manuscript with a very large ledger could not be written to its file

**Found by** a developer who followed a lead from the outside review of 1.0.

**How it showed.** By following a lead. I built the largest ledger that the owner admits: 10,000 laptops, each restarted eight times. With ordinary names it takes 1.6 MB.
With names and numbers that are chosen not to compress it takes 2.35 MB, and a record holds 2 MiB. The file's write then fails each time. Its partition's log
cannot be trimmed, and in the end takes no more edits to any manuscript. It needs ten subjects that may write or comment. I did not play that through a server.

**Cause.** The ledger was always in the head, which is one record.

**Fix.** A ledger that does not fit goes into the write's chunks.

**Test.** `TestAFileTakesALedgerThatIsLargerThanARecord`.

**Cost.** Release 1.0 takes such a file for damaged. It could not write one.

**Attacked.** The other places that store a ledger were read. Commits and backups take one of any size. A restore did not ([BK1](BK1-a-huge-ledger-stopped-a-restore.md)).
