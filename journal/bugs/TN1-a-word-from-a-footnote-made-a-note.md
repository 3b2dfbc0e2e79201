# TN1: a word that was copied from a footnote made a note of a paragraph

**Found by** a tester of TL8's fix, in Chromium with a real server.

**How it showed.** A word from a note was pasted at the start of a paragraph, which became a note without a reference. Word exports left it out.

**Cause.** Copied words bring the note around them along. TL8's fix then gave that note a new id, which nothing referred to. Before, exports had at least kept it in the body.

**Fix.** What is copied from inside a note is pasted without it, unless a reference in the book has lost that note. [TX1](TX1-TX2-pasted-pieces-of-footnotes.md) has since widened that rule.

**Test.** "a word that is copied from a footnote makes no note of the paragraph that it is pasted in", in web/test/editing.test.ts.

**Attacked.** In Chromium with a real server. Words that are copied or cut from one note are pasted as words, also into another note. But the fix caused TX1: a range over two notes brings the second along with its id,
and if that is pasted earlier in the book, exports cite the copy and put the real note in the body. TX2 is older: a paste that ends inside a note takes the rest of the paragraph into it.
