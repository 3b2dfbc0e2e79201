# EO8: on a nearly full disk, the copy for early opening stopped all saving

**Found by** the tester of the clients.

**How it showed.** With 200 kB to spare, no edit of a long book was acknowledged.

**Cause.** That copy shared a commit with the log, and its failure counted as the log's.

**Fix.** [There is no such copy](../opening-exactly.md), and a browser's first start erases those of 1.4.

**Test.** `web/test/opening.test.ts` and `web/test/upgrade-kept.test.ts` check that none is stored.
