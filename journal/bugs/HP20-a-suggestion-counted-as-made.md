# HP20: a change that was only suggested counted as made

**Found by** the tester of a publisher's backend.

**How it showed.** A writer's deletion, and her resolving, were skipped because a freelancer had suggested the same.

**Cause.** Receipts did not tell suggested files from others.

**Fix.** A suggested file's receipt has its own hash of the stamp, and an outright import does not count its text. Its record has only the resolving that was applied. Deleting words that are only struck is no conflict.

**Cost.** None.

**Tests.** `TestWhatAnotherFileOnlySuggestedIsStillMade`.
