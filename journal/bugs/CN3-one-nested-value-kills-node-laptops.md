# CN3: a deeply nested mark killed a Node process

**Found by** the tester of connectors.

**How it showed.** 8,000 nested arrays overflowed the stack of `JSON.stringify`, in a message handler.

**Cause.** The engine passed any value to the page.

**Fix.** A page gets a value that nests over 500 deep as a string of its JSON. That covers books which have one already. New ones are not yet refused, so Go reads such a value differently.

**Cost.** None.

**Test.** `web/test/jams.test.ts`.
