# LS6: anchors were lost at a first sync, and in a fallback (LS10, KN118)

**Found by** the tester of laptops' storage.

**How it showed.** An acknowledged anchor read as gone after `saved()`, and a dropped one as intact. No notice named them.

**Cause.** No Delta shows anchors.

**Fix.** The fallback drops the same anchors, and adds the others where it would put a format of their words. It lists those whose words it cannot find. Comparing words was rejected, as it can put an anchor on an equal word elsewhere.

**Cost.** None.

**Test.** `TestAnAnchorFromBeforeTheFirstSyncLasts` and `TestTheFallbackMakesOrListsEachChangeOfAnAnchor`.
