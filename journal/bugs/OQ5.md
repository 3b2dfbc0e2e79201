# OQ5: the past of a lost log was called exact

**Found by** the tester of the operator's tools.

**How it showed.** After a backup was restored, `--at` gave its text for all later hours, as exact.

**Cause.** The next change in the restored log was taken for the next change of the book.

**Fix.** A restore or a loss records [a lapse](../dating-edits.md#what-is-not-known), in which nothing is exact.

**Cost.** A book that did not change in the lapse is not called exact there either. Each `--at` reads one more setting.

**Test.** `TestThePastKeepsItsLaw`.
