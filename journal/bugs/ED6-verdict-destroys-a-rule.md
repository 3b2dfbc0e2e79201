# ED6: a verdict destroyed the rule or block image before a suggested paragraph

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** Rejecting a paragraph in which a co-editor had typed turned the rule before it into that paragraph.

**Cause.** `mendJoins` took any block without text for an empty paragraph.

**Fix.** Words join a block without text only if its type is known to hold text. Otherwise their own break stays.

**Test.** "rejecting a suggested paragraph does not destroy…" in `web/test/editing.test.ts`.
