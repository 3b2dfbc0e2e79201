# CQ1: a revoked laptop's batch was saved later

**Found by** the tester of the core.

**How it showed.** A cold laptop's token was revoked while its graft waited for a core. Five seconds after that was confirmed, its word was logged and sent to a co-editor.

**Cause.** A batch kept the pushes of a session that had ended, so that one bad connection should not waste everybody's graft.

**Fix.** Nothing of an ended session is logged. The graft is made again for the others. If that happens twice in a row, they are logged without one.

**Cost.** A lost connection costs its batch a second graft, and at worst costs co-editors a thaw.

**Tests.** `TestNothingOfAnEndedSessionIsLoggedAndTheOthersGetAnotherGraft`, `TestBadConnectionsCannotKeepTheRestOfABatchWaiting`.
