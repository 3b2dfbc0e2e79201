# ED2: a verdict on a move settled the suggestion beside it

**Found by** a tester of the editor.

**How it showed.** With *Suggest* on, a writer deleted a sentence and moved the next. Accepting the move accepted the deletion too. So it was with a replacement, or another move.

**Cause.** All of an author's pieces that touched were one suggestion. That was also all that held together the paragraphs of one move, since each has an id of its own.

**Fix.** The ids of one action's moves now start alike, and touching pieces are divided by action (`web/src/suggestions/actions.ts`). What lies within moved words stays with them, and a break goes with the words that it opens.
If it opens those of several actions it is a suggestion of its own. At first it went with the first of them, and rejecting that joined the others to the paragraph above.

**Cost.** Words that a moved passage is pasted over have a card of their own. Two touching moves that an earlier release has stored still have one verdict, since their ids do not tell them from one.

**Test.** `web/test/beside-moves.test.ts`.
