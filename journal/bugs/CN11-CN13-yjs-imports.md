# CN11, CN12, CN13: Yjs imports lost things in silence

**Found by** the tester of the connectors.

**How it showed.** Indents and descriptions went. Only a file's first update was read. A caption left its image.

**Cause.** None was read or listed.

**Fix.** Every update in a file is applied. Code's indent becomes tabs, and an image keeps its description and size. An item with no parent, and a caption within an `image`, are listed.

**Cost.** None.

**Tests.** The last two in `web/test/yjs.test.ts`.
