# RS9: under Node, the first start after 1.0 fails on a full disk

**Found by** somebody whose role is not recorded. It is what the fix for LA1 left.

**How it shows.** `open` fails with "No space left on device". Nothing is lost, and the laptop starts once there is room.

**Cause.** LevelDB must write in order to open, and 1.0 kept no reserve to give up (LA1). The same happens if another program takes the freed room at that instant.

**Why it stayed until 1.3.** It cost only time: "a laptop of 1.0 that could not start on a full disk has lost nothing" shows that. 1.0 cannot start
there either.

**A failed attempt** gave up the only files of 1.0 that hold no data, LevelDB's `LOG` and `LOG.old`. In the test they had 114 bytes, and
the log that opening must copy had 29 kB. It failed as before, already at the locks.

**Other ideas.** A copy on another file system could be read, but most laptops have only one,
the copy would leave manuscripts outside their directory, and the laptop would run without its lock (ED9). What would work is a reader of
LevelDB's files that writes nothing.

**Fix.** That reader came with [the move to SQLite](../nodes-database.md). While the new database cannot be built, the laptop reads from a copy in memory, and its writes wait.

**Test.** "a laptop that release 1.0 last ran starts on a disk that is full", in web/test/crashes-node.test.ts.
