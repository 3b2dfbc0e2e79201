# QS2: a store that was restored during a change of place served nothing

**Found by** the tester of the operator's tools.

**Cause.** The new place had the lost store's drafts, in a generation from which nothing had been restored. So it counted as another's.

**Fix.** `--take-over` also covers a place that has no manifest. The store still knocks.

**Test.** `TestARestoredStoreTakesOverAPlaceThatHasOnlyDrafts`.
