# ED1: under Node, edits acknowledged after one failed write were lost

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The disk filled for a moment. Later edits were acknowledged, and all were gone at the next start.

**Cause.** LevelDB leaves half a record in its log and appends behind it. Recovery drops everything after that record.

**Fix.** `Database` in `web/src/leveldb.ts`, which text and images share, is reopened after any failed write. It first writes
a probe as large as reopening needs, so that the old handle serves reads for as long as the disk is full. The store then
compares the end of each log with what it last committed, and the engine rewrites any that differs. Separate locks (ED9) keep
the directory meanwhile.

**Test.** "edits that are acknowledged after the disk was full survive a restart" in `web/test/storage.test.ts`;
`web/test/crashes-node.test.ts`.

**Attacked.** By reading, for a write or a summary that follows a failed one, across unloading and removal. None was found.
