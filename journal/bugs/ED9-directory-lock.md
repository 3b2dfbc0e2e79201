# ED9: the lock on a directory could be got round by accident

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** A second `connect` to `dir/` succeeded. Or it was refused, and another process then got in. The first
client's later edits were lost.

**Cause.** LevelDB compares paths as strings within a process, and a refused open closes the lock file, which drops the
process's `fcntl` lock.

**Fix.** `lockDirectory` opens two empty databases under the real path before either store is touched. The first turns away
this process, including its other threads, which a set on `globalThis` would miss. So the second is never opened twice by one
process, and keeps other processes out.

**Test.** "acknowledged edits survive an attempt to open the directory…" in `web/test/storage.test.ts`.
