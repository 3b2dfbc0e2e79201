# QA2: a retired or restored laptop made saved edits again (QA6 too)

**Found by** the tester of the core.

**How it showed.** A deleted sentence came back unmarked, and an old title replaced a newer one.

**Cause.** A ledger that had dropped the laptop's row was read as having none of its outbox. And where the fallback did only propose text, it still set titles outright.

**Fix.** The laptop stores whether its outbox has never been pushed. Unless so, a forgotten one only proposes. Proposing replaces no title or key, and the notice says so. Always proposing was rejected: a month's offline work would all be marked.
That left the sentence coming back, marked. So a cut now keeps the rows of the last 128 writers that went, whatever calls and visitors have come since. A flag
in the entry says so, since a stored cut must forget what it did.

**Cost.** One more sync of the laptop's disk before it sends edits that it made offline. If it had pushed something as it went offline, and is then forgotten, all its work is marked. A ledger can have 128 more rows.

**Test.** `TestAForgottenLaptopOnlyProposesWhatItMayHaveSaved` and `TestARetiredWritersRowOutlastsManyCallsAndVisitors`.
