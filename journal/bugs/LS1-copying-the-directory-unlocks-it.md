# LS1: a Node program that read its own directory lost the lock on it

**Found by** the tester of laptops' storage.

**How it showed.** After `fs.cpSync`, a second process was let in, and removed the log that the first went on writing.

**Cause.** LevelDB's are POSIX locks. A process loses those when it closes any descriptor of the file.

**Fix.** One lock that belongs to its open file: `web/src/lock.ts`. It replaces the two empty databases of ED9. See [the decision](../nodes-database.md).

**Cost.** A small addon with prebuilt binaries. Alpine uses the command `flock` instead, which does not see the lock of an earlier release.

**Test.** "a directory stays locked when its program has copied it" in `web/test/database.test.ts`.
