# UI3: a Word export leaves out footnotes whose move is suggested (open)

**Found by** a tester of UE1's fix, in Chromium with a real server. That fix caused it.

**How it shows.** With *Suggest* on, a passage with notes, but not their references, is moved to an earlier place. The Word export has only the struck notes, and lists two as left out.
Accepting all in that file loses the notes' words. The manuscript keeps them. Before the fix the file had them as body text.

**Cause.** Both copies have the note's id while the move is only suggested, and the export keeps one.

**Tried.** No fix was tried, and it has no test yet. It was found after the code was frozen.
