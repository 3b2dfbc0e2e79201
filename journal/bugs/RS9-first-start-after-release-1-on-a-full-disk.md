# RS9: under Node, the first start after 1.0 fails on a full disk (open)

**How it shows.** `open` fails with "No space left on device". Nothing is lost, and the laptop starts once there is room.

**Cause.** LevelDB must write in order to open, and 1.0 kept no reserve to give up (LA1). The same happens if another program takes the freed room at that instant.

**What was considered.** No fix was built. Opening a copy on another file system would let the laptop read, if there is one, but not take its lock, so two
processes could use one laptop's stamps.

**Test.** "a laptop that release 1.0 last ran starts on a disk that is full", in web/test/crashes-node.test.ts, marked as a known bug.
