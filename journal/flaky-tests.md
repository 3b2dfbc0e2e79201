# Tests that failed only now and then

Each of these failed, or could be made to fail, with nothing wrong in the product. None was mended by a wider limit.

## The searches of a store node's files (`internal/store/datanode/disk_test.go`)

**How it showed.** `TestSweep` failed once in CI: "the search cannot find even a live record".

**Cause.** The search listed a running node's files and then read them one by one. A compaction could meanwhile write the
record to a new table and delete the old one. That needs a disk that syncs quickly. With the files in memory, 11 of 1,369
searches missed a live record, and in each a listed file had gone. On a slow disk, none of 1,318 did. The same miss could
have let the test pass with a trimmed record still in the files.

**Fix.** A search, a sum of sizes or a copy is repeated until no file has come or gone during it (`atRest`). None of 1,369
such searches missed. The live record is now looked for on every node, and until it is found, since a write-ahead log
may split it between two blocks.

Two neighbours were mended after reading them. `TestTwoDamaged` flipped a bit in the newest table that held a record, which
after a kill may be the unfinished output of a compaction; it now harms every such table. `TestDamageInPowerCut` took for
granted that its victim, which may be a follower, had written the record to be damaged; it now waits for that.
