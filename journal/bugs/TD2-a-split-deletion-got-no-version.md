# TD2: a large deletion got no version if a restart or an erasure split it

**Found by** a developer, from the lead of a tester of the core, who read the code.

**How it showed.** A writer deleted 1,900 characters, and then 1,900 more with no typing between. There was no version if the laptop had restarted meanwhile,
or if anybody had erased any version of that manuscript.

**Cause.** Runs of deletions were kept by the id in the edits' stamps, which is new at each start. And an erasure ended all runs
([FI14](FI14-erased-text-came-back-in-a-version.md)) without passing their counts on, as a cut does ([FI15](FI15-a-large-deletion-got-no-version.md)).

**Fix.** Runs are kept by the ledger's member. An erasure ends a window just as a cut does. So the count goes on, but the version is from after the erasure, and brings
no erased text back.

**Test.** `TestDeletionsAddUpOverRestartsAndErasures`, in internal/api.

**Cost.** A few more versions. The search applies the log to a ledger as it goes. Two large deletions with only a restart between them share one version, which has both.

**Attacked.** A tester made six random runs on real processes, with two writers, restarts, cuts, erasures of all versions, restores and adoptions. Whenever a writer's deletions had added up to 2,000 characters, some version had the last of them. Counts that go on across an erasure were not checked.

**What was left.** A count is noted under its writer's last edit. So it was lost if, between two cuts or erasures, that writer only formatted or typed one key.
Such a window now passes the count on, in an empty run. The same test has those cases. The cut that ends it reads the versions once more.

**Attacked.** On real processes, a tester put seven random steps between two deletions of 1,200 characters: formatting, one key, cuts, erasures, restarts and a co-editor.
All 50 runs kept a version, and none had erased text. Before this last change, 16 of 25 failed.
