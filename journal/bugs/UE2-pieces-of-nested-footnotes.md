# UE2: a pasted piece of a footnote in a quote, list or table makes a note (open)

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it shows.** Words are copied from a note that is inside another block, and pasted in a paragraph. That paragraph, or its rest, becomes a note without a reference. The manuscript keeps the text, but a Word export leaves it out, and lists that. It is older than [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md).

**Cause.** web/editor/footnotes.ts looks for notes only at the top level of what is pasted.

**Tried.** No fix was tried. `withNeededNotes` would have to recurse, and work out the open depths at each level. That changes pastes of lists and tables, and there was no time left to have it attacked.

**Test.** "a word that is copied from a footnote in a quote makes no note where it is pasted", in web/test/editing.test.ts, is expected to fail.
