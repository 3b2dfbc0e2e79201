# UI3: a Word export leaves out footnotes whose move is suggested

**Found by** a tester of UE1's fix, in Chromium with a real server. That fix caused it.

**How it showed.** With *Suggest* on, a passage with notes, but not their references, is moved to an earlier place. The Word export has only the struck notes, and lists two as left out.
Accepting all in that file loses the notes' words. The manuscript keeps them. Before the fix the file had them as body text.

**Cause.** Both copies have the note's id while the move is only suggested, and the export keeps one.

**Fix.** The change that caused it was undone, which opened UE1 again. [Its later fix](UE1-moved-footnotes-became-body-text.md) avoids this.

**Tests.** The four "…is kept by a Word file…", in web/test/editing.test.ts.
