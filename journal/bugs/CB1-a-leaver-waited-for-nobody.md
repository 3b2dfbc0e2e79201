# CB1: a leaver waited for nobody, and was not told why

**Found by** somebody attacking the fix for BH2.

**How it showed.** After a restore, a laptop opened a manuscript that it had edited and left. Its last edits were lost for good. It showed and saved
nothing until the recovery ended, 14 days later, even if it was the only author. `stet recovery` did not list it, and the editor said "Fetching it…".

**Cause.** A fix for [BH2](BH2-some-leavers-still-read-the-backup.md) made it wait for a later joiner, of whom nobody can know. Two cases of
`TestTheWaitForALaptopsOwnEditsEnds` had been removed for that, and the simulator's `finishRecovery` excused such laptops.

**Fix.** That part is undone, since BH2 loses nothing, and both tests are as they were. A laptop that waits for a known co-editor now says so in its
status, and the editor explains it. `stet recovery` lists that co-editor, unless it joined after the backup.

**Tests.** `TestASoleAuthorDoesNotWaitForItsOwnEdits`, `TestTheWaitForALaptopsOwnEditsEnds` and `TestAReadersWaitForItsOwnEditsEnds` in client, and
"a laptop that has left waits for its own edits…" in `web/test/storage.test.ts`.

**Cost.** That part of BH2 is open again.
