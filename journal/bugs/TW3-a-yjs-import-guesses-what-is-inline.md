# TW3: after a Yjs import, an image that is alone in a schema's own text block does not show

**Found by** a tester of the clients and connectors, on real processes.

**How it shows.** `banner(image)` is imported, where a banner holds inline nodes, and the editor shows an empty paragraph. The image is stored, and exports have it.

**Cause.** Yjs does not record the schema. A type counts as holding inline nodes if it holds text anywhere in the document, or a node that stands beside text somewhere.

**Why the importer cannot be right.** A banner with an inline image and a figure with a block image are the same bytes but for their names, and must be stored differently.

**A failed attempt.** The import listed each type that it had had to guess. It then reported losses for documents that it had kept exactly, and the random test of imports failed. That was undone.

**A partial fix.** The importer names the nodes that it is unsure of, apart from its losses, and `--inline` settles them. The test is "the command names what it had to guess…", in web/test/yjs.test.ts.
The bug stays open because an import without that flag still hides the image.

**Test.** "an image that is alone in a schema's own text block shows after an import", in web/test/yjs.test.ts. It is expected to fail.

**Attacked.** By a tester who did not write it, with six documents. Nothing was worse than before, and the advice worked where it was given.
None is given for an inline node with text, such as a formula, that is alone in its block, nor then for an image in a block of the same type ([XC4](XC4-a-yjs-import-does-not-name-all-its-guesses.md)).

**Closed in 1.2.** The importer takes the schema. Without one it lists each type that the document shows to be neither a block nor inline.

**Closed in 1.3.** It [refuses instead](TW2-a-yjs-import-hid-a-schemas-own-marks.md).
