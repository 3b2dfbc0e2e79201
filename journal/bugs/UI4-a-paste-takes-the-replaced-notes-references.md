# UI4: a paste takes the references of the footnotes that it replaces

**Found by** a tester of UE1's fix, in Chromium with a real server. That fix caused it.

**How it showed.** A passage has notes, but not their references. A passage from another book with the same labels is pasted over it, and the references cite that book's notes. Nothing warns of it, as in UE3.
Or one word from a replaced note is pasted over it, and becomes that note. Before the fix both were body text, and the references showed "?".

**Cause.** The paste is judged as if the passage had been cut first (web/editor/footnotes.ts), so any piece with a replaced note's id is needed.

**Fix.** The change that caused it was undone, which opened UE1 again. [Its later fix](UE1-moved-footnotes-became-body-text.md) avoids this.

**Tests.** The two "pasting … over a footnote does not take its reference", in web/test/editing.test.ts.
