# WB9: an offline move undid a co-editor's deletion or comment, and nobody was told

**Found by** a tester of the clients, in the real editor.

**How it showed.** Ann, offline, moved a sentence. Ben deleted some of its words, or commented on them. When Ann returned, the words were back or the comment
had no anchor. That is the exact merge, but she got no banner and no *Carry it there*, unless Ben had also changed something that she could see.

**Cause.** The engine looked for strays only if catching up changed what the writer was shown. Edits to text that she has deleted change nothing of that.

**Fix.** It looks after every catching up with unsent edits (`catchingUp` in `web/internal/engine/absence.go`).

**Test.** In `web/test/strays.test.ts`, "a deletion in a moved passage is offered to the mover who returns" and its twin for a comment fail without the fix.

**Cost.** A laptop that returns with edits compares states of the text also when nothing new shows.

**What is left.** `findStrays` does not look for a co-editor's edits in a passage that the returning writer has moved if catching up changes the number of that
writer's unsent edits, as when the log has some already. They would pass for the co-editor's. 1.0 has this rule too. The merge is exact, but nothing is offered.
With 300 manuscripts returning at once on a busy machine, the tester's random cases missed 0 to 12 in a run (47 to 58 before the fix), and 5 and 11 over a line that kept dropping.
The one miss that was traced was due to this rule. `TestAMoveWhoseAnswerWasLostIsToldOfAStray`, which is marked, shows it with a move whose answer is lost.

**Attempts that failed.** Both were built, and run on hand-made cases in which the answer to an edit is lost.

- Dropping the rule found none of four true strays, since the log's text has the move too. And it listed the writer's own bold as a co-editor's.
- Taking for the co-editor's every insertion that the writer's own patch lacks found typing, and passed the marked test. But it missed a deletion and a format,
  which leave no trace in a passage that is deleted anyway. And it listed a false stray where the two had typed side by side, as their words read as one insertion.

A sound fix needs the log's text without this writer's edits, which `text.Doc` does not give.

**Attacked.** A tester who had not written the fix ran 289 pairs of edits on real laptops, on this build and the one before, and 300 random moves, which were all carried rightly.
One fault is older, but now shows also when nothing else has changed (XG1). The sweep's deletion of hidden text is offered as a co-editor's edit after an offline move or undo, and carrying it deletes words that show. That has been fixed since.
A return to a book of 600,000 characters with nothing new to show took 0.5 s, against 0.3 s.

**Since closed.** See [views](../views.md).
