# KN140: an old tab kept the engine, so new tabs could not sync

**Found by** the audit of moves.

**How it showed.** Beside a tab of 1.0 a new one could not open a book. An engine of 1.2 is refused by a newer server.

**Cause.** The first tab led until it closed.

**Fix.** New workers queue on a second lock, and the first of them steals the engine's. An old worker ends when it loses that. Stealing alone would let both write for a moment, so the database's version is raised, which waits for the old connection to close. New pages ignore old engines. This was also tried by hand with a real tab of 1.2.

**Cost.** The old tab fails, and must be reloaded. An edit of its that was not yet acknowledged is rejected. Earlier releases cannot open the database again.

**Test.** `web/test/mixed-tabs.test.ts`.

**What is left.** The default directory of 1.0 under Node; [EC1](EC1-whose-directory-release-1-left.md) says why it must ask.
