# XC4 (open, as part of TW3 and UD2): a Yjs import does not name all its guesses

**Found by** a tester of the partial fixes of [TW3](TW3-a-yjs-import-guesses-what-is-inline.md) and [UD2](UD2-an-older-yjs-documents-comments-were-hidden.md), on real processes. They did not cause it.

**How it shows.** A formula that is alone in a schema's own text block shows as a paragraph, and an image that is alone in another such block is hidden. So is a `highlight` that may overlap, from y-prosemirror 1.2.12.
The command names none of them. All is stored.

**Cause.** web/src/yjs/xml.ts takes a type for a container once a child of it has content, and takes `link`, `highlight` and `textStyle` not to overlap, as in Tiptap.

**Why it stays.** `banner(math(text))` and `figure(caption(text))` are the same bytes but for their names, and so are the two kinds of highlight. To name these guesses, the command would have to warn of
every ordinary highlight, and of most containers. No change was built. The guide and the known issues now say what it does not name.

**Tests.** The two "an import names…", in web/test/yjs.test.ts. They are expected to fail.
