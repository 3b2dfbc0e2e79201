# WB9: an offline move undid a co-editor's deletion or comment, and nobody was told

**Found by** a tester of the clients, in the real editor.

**How it showed.** Ann, offline, moved a sentence. Ben deleted some of its words, or commented on them. When Ann returned, the words were back or the comment
had no anchor. That is the exact merge, but she got no banner and no *Carry it there*, unless Ben had also changed something that she could see.

**Cause.** The engine looked for strays only if catching up changed what the writer was shown. Edits to text that she has deleted change nothing of that.

**Fix.** It looks after every catching up with unsent edits (`catchingUp` in `web/internal/engine/absence.go`).

**Test.** In `web/test/strays.test.ts`, "a deletion in a moved passage is offered to the mover who returns" and its twin for a comment fail without the fix.

**Cost.** A laptop that returns with edits compares states of the text also when nothing new shows.
