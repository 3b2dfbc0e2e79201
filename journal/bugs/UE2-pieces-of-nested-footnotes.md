# UE2: a pasted piece of a footnote in a quote, list or table makes a note

**Found by** a tester of TX1's fix, in Chromium with a real server.

**How it showed.** Words are copied from a note that is inside another block, and pasted in a paragraph. That paragraph, or its rest, becomes a note without a reference. The manuscript keeps the text, but a Word export leaves it out, and lists that. It is older than [TX1's fix](TX1-TX2-pasted-pieces-of-footnotes.md).

**Cause.** web/editor/footnotes.ts looked for notes only at the top level of what is pasted.

**Fix.** The same rule now holds at every depth (`keepingNotes`, in web/editor/footnote-pastes.ts). It was compared with the old code as [UE1](UE1-moved-footnotes-became-body-text.md) says.

**Cost.** None.

**Test.** "a word that is copied from a footnote in a quote makes no note where it is pasted", in web/test/editing.test.ts.
