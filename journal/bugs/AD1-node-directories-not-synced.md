# AD1: a Node laptop did not sync its directories before it acknowledged an edit

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** The audit followed a laptop's system calls. Each edit was synced, but not the name of the log that held it,
nor the directories on the way. On some file systems a power cut could then lose acknowledged edits. None was seen lost.

**Cause.** LevelDB syncs its directory only when it writes its manifest, which is before it renames `CURRENT`, and later than
it begins a log. Nothing synced the directories that the package made.

**Fix.** After a write, the package syncs the database's directory if its logs have changed, and after the first write every
directory above it. Where the system does not allow that, as on Windows, it goes on without.

**Cost.** A listing of the directory for each write.

**Test.** "a Node laptop syncs its directories before it acknowledges an edit", in `web/test/synced.test.ts`.
