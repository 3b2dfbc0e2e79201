# Node's database: from LevelDB to SQLite

**Problem.** LevelDB lost acknowledged edits to one failed read (LS12), to a lock that did not hold (LS1), and, by reading, to a power cut on macOS (KN101).
It also could not open on a full disk (RS9). The store must install on Node 20 with no compiler, script or download.

| option | |
| --- | --- |
| Guards around LevelDB | Its binding has no `paranoid_checks`, and the log is gone by the time that `open` returns. |
| `node:sqlite`; better-sqlite3 13 | Both need Node 22. |
| libsql; lmdb | Prebuilt, and not tried. libsql installs 19 MB here. Both would still need a lock of ours. |
| **node-sqlite3-wasm** | 1.3 MB, on any platform. Its I/O is Node's, so a sync on macOS is `F_FULLFSYNC`. |

That library's file system has two flaws, which the design avoids. Its lock is a directory that outlasts a crash, so we remove that under our own lock.
And it takes its own lock for another's, so it would not play a rollback journal back. So there is never one: a database is built under another name, and uses a write-ahead log from then on.

**The lock** is fs-native-extensions, held at 1.5.5. Version 1.6.0 needs Node-API 10, and Node 20 dies of a segmentation fault on loading it.

**Old directories** are read by `web/src/leveldb.ts`, which is tested against LevelDB on random databases. Opening a copy with LevelDB would have had LS12 again, on the copy.
Where LevelDB would drop records behind a damaged one, the reader refuses.

**A wrong guess** was that SQLite's blocking calls could run on the engine's thread. On a slow disk the first dial then timed out, and a book opened as `missing`.
A test of anchors showed it, by failing once in eight runs. Each store now has a thread.

**Costs.** Two more threads for each laptop. Before they were added, 500 awaited edits took 8.1 s against LevelDB's 6.5 s, in one run each on a busy disk.
SQLite does not say which error the system gave.
