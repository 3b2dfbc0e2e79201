# LS12: one failed read at a start deleted a Node laptop's unsent edits

**Found by** the tester of laptops' storage.

**How it showed.** With one EIO or EMFILE on LevelDB's log, the laptop started without those edits, and removed the log.

**Cause.** LevelDB ignores errors in recovery unless `paranoid_checks` is set, and its binding cannot set that.

**Fix.** Node now uses SQLite, and reads old directories with a reader that writes nothing. That fixes RS9 too, and KN101: every sync is Node's, which on macOS empties the drive's cache. See [the decision](../nodes-database.md).

**Cost.** See the decision. A directory cannot go back to 1.2.

**Test.** `web/test/database.test.ts` fails each system call of a migration, a start, a write and closing in turn, and kills the process at each. `web/test/synced.test.ts` shows whose syncs they are; no Mac was at hand.
