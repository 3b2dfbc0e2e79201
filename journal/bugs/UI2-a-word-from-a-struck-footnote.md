# UI2: a word from a footnote that is struck out is pasted as a second note

**Found by** a tester of UE1's fix, in Chromium with a real server. That fix caused it.

**How it showed.** A suggested deletion covers a note, or only runs into its first word. A word is copied from that note into a sentence. The paragraph is split, and the word becomes a note with the same id.
It stays one when the suggestion is rejected. If it comes earlier in the book, a Word export leaves it out, and lists that. The manuscript keeps the text.

**Cause.** `isStruck` (web/editor/footnotes.ts) looks only at a note's markers, and any piece of such a note counts as its moved copy.

**Fix.** The change that caused it was undone, which opened UE1 again. [Its later fix](UE1-moved-footnotes-became-body-text.md) avoids this.

**Tests.** The four "…from a footnote that is struck out…", in web/test/editing.test.ts.
