# TU3: a dead import's pin kept images for good

**Found by** a tester, as a lead; a developer reproduced it.

**How it showed.** A server died during an import, and no other import followed. An image that was then deleted was never removed. `stet recovery` listed the import as a laptop that was away.
Deleted text was erased all the same, apart from what any pin keeps: a link's address or a comment's id.

**Cause.** Only the manuscript's next import retired it.

**Fix.** An import's pin expires after a day's silence. Pins expire only at cuts, which a finished book does not take, so the sweep of images retires it too. A recovery does not list imports.

**Tests.** `TestADeadImportKeepsNoImageForGood` and `TestARecoveryDoesNotListADeadImportAsAway`, in internal/api; `TestOnlyAnImportsPinExpiresUnasked`, in internal/owner.

**Cost.** A ledger can forget a retired import once 128 others have come. A repeat that late is then treated as after any attempt that it has forgotten.

**Attacked.** On real processes, a recovery neither listed nor awaited seven dead imports. A laptop that called itself `(import)` was not taken for one. Nothing was found. The expiry after a day was only read, not run.
