# BB3: a burst of versions pushed out an earlier, honest one's

**How it showed.** By reading [LD2](LD2-versions-were-pushed-out.md)'s fix. Ann deletes two drafts, and one cut keeps both. Later, 1,000 versions of noise push out the second.

**Cause.** The version that came soonest after another goes first. All those of one search have the same time, and the tie went against the oldest.

**Fix.** It goes against the latest search. A burst that is spread over many seconds, one version in each, can still take the second draft, as the limits say.

**Test.** `TestABurstSparesAnEarlierOne`.
