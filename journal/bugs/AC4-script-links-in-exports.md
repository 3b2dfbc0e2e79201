# AC4: exports carried `javascript:` links

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Marks stored as `mark:link` and `mark:link.href` came out as a live link in HTML, Markdown and ProseMirror. So
did links within `block.$marks` and `atom.$content`.

**Cause.** Only the stored types `link` and `*.src` were checked, and reading the tree then undid a renaming that no writer would
make.

**Fix.** Only real renamings are undone. Every attribute called `href` or `src` is checked, of any mark or node, and at any depth
within JSON in a mark's name or value. That is done on the Delta that every format is written from, so a Delta's export is covered
too.

**Test.** `TestNoExportHasALinkThatRunsAScript`.

**Cost.** A schema's own `href` or `src` is held to the same schemes as a link, in files. What is left out is reported.

**Attacked.** By reading, for entities and white space in a scheme, and for exports that go round the check. Nothing was found.
