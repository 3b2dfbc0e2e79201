# CL4: a Node laptop's own write-ahead log fills a nearly full disk (open)

**Found by** the tester of the clients.

**How it shows.** With 3 MiB free and a database of 16 kB, about the 200th key is never acknowledged. Nothing more is sent, and `close()` waits, until somebody frees room. Nothing acknowledged is lost.

**Cause.** Each key adds about 16 kB to SQLite's log, and its first checkpoint comes at 4 MB. `web/src/database.ts` makes none after a failed commit either. The Go client does both.

**Why it is open.** The likely cure is a small `wal_autocheckpoint`, and a checkpoint after a failure. But `web/test/crashes-node.test.ts` and `storage.test.ts` fill the disk by capping files at the log's size. A log that starts again stays under that cap, so their faults would stop biting. They need another way to fill the disk first.

**Test.** "a megabyte is room enough for 400 keys", in `web/test/storage.test.ts`, is marked as expected to fail.
