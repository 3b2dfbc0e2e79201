# LA1: under Node, a laptop could not start on a full disk

**Found by** a developer who was writing the random test of full disks.

**How it showed.** Found while writing the random test of full disks: `open` failed with "No space left on device", so the
writer could neither read nor edit. It is SY19 for LevelDB.

**Cause.** LevelDB copies its log to a table, and writes a new manifest, whenever it is opened.

**Fix.** Each database keeps a file, `reserve`, as large as that needs, and grows it before it writes. If opening fails, the
reserve is deleted and opening is tried again.

**Test.** "a laptop starts on a disk that is full…" in `web/test/crashes-node.test.ts`, on a real tmpfs.

**Cost.** About twice the bytes are written, and a few megabytes are held.

**Limits.** It does not help if another program takes the freed room at that instant, or at the first start after 1.0, which
kept no reserve. Nothing is lost then: the laptop starts once there is room (RS9).
