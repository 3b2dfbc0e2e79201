# CN3: a deeply nested mark killed a Node process

**Found by** the tester of connectors.

**How it showed.** 8,000 nested arrays overflowed the stack of `JSON.stringify`, in a message handler.

**Cause.** The engine passed any value to the page.

**Fix.** `text.CheckDepth` refuses a new value that nests over 500 deep, on both laptops and at the owner. Both read a stored one as a string of its JSON. The check is not in `Edit.Check`, which would change what old logs say. The owner lets the API's own laptops repeat a stored mark.

**Cost.** If an earlier release left such a mark unsent, the laptop falls back without it, and keeps a copy.

**Test.** `web/test/jams.test.ts`, `web/test/old-laptops.test.ts` and `client/deep_marks_test.go`.
