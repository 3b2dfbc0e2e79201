# UI3: a Word export leaves out footnotes whose move is suggested

**Found by** a tester of UE1's fix, in Chromium with a real server. That fix caused it.

**How it showed.** With *Suggest* on, a passage with notes, but not their references, is moved to an earlier place. The Word export has only the struck notes, and lists two as left out.
Accepting all in that file loses the notes' words. The manuscript keeps them. Before the fix the file had them as body text.

**Cause.** Both copies have the note's id while the move is only suggested, and the export keeps one.

**Fix.** The change that caused it was undone, which opened [UE1](UE1-moved-footnotes-became-body-text.md) again. A note that is cut and pasted is body text, and the file has its words.

**What is open.** A note that is dragged stays one, as it did before that change, so the export still leaves it out, and lists that.
Giving it a new id mended the export, but parted notes from their references ([XC1](XC1-a-suggested-move-parted-a-note-from-its-reference.md)), and was undone. Teaching the Word writer to tell the struck note from the inserted one was not tried.

**Tests**, in web/test/editing.test.ts. The two "…has its words in a Word file…" pass. "a footnote that is dragged as a suggestion is kept by a Word file" is expected to fail.

**Since closed.** See [moving footnotes](../moving-footnotes.md).
