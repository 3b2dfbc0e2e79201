# LD2: newer versions pushed out those that were promised for 30 days

**Found by** a developer who followed a lead from the outside review of 1.0.

**How it showed.** By following a lead. With an import every hour, the version of a deleted chapter lasted four days. After that each export's version was
dropped as it was stored. A writer could also delete a book, and then push its version out by pasting and deleting, or keep it from being made by 16 larger
deletions before the next cut. This breaks D65, D74 and B21.

**Cause.** A manuscript kept 100 automatic versions, in four times the largest one's bytes, and dropped the oldest. A cut chose only by size.

**Fix.** There is room for 1,000, in at least 16 MiB. Beyond that, the version goes that came soonest after another, so a burst pushes out its own, and each
version that goes leaves one from shortly before. The newest always stays. A cut always keeps its window's earliest version, which has all older text.

**Tests.** `TestVersionsLastTheirTimeThoughManyOthersFollow`, `TestABurstOfVersionsPushesOutOnlyItsOwn` and
`TestADeletedBookGetsAVersionThoughManyLargerDeletionsFollow`.

**Cost and limits.** Versions can take more room. There must still be a limit, since a server reads all of a manuscript's versions at once. So with
over 1,000 in 30 days some still go early: see [LD4](LD4-not-every-deletion-gets-a-version.md). A node of 1.0 that adds a version applies the old limits.

**Attacked.** Ties went against the oldest versions: [BB3](BB3-a-burst-pushed-out-an-earlier-one.md).
