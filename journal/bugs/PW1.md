# PW1: late pictures replaced whatever was selected by then

**Found by** the tester of a writer's plain use.

**How it showed.** Ann dropped ten large pictures, and went on working. Each arrived a quarter of a second after the last, at the selection of that moment:
it deleted a sentence that she had selected, or stood between the letters of a word. If she opened another book, the rest were dropped without a word. A paste of words with a picture did the same.

**Cause.** The guess was that nothing happens between an action and its end.

**Fix.** `web/editor/content/arrivals.ts` notes the selection at the action, as offsets that follow the manuscript's changes, moves included. The picture goes there, and her own selection is given back.
It replaces the selected words only if they are still just those. Actions arrive in their order, and none during a composition.
The page holds back closing while any is under way, and a book that she leaves is closed after the last.

**Not taken.** Mapping through ProseMirror's transactions loses the place when a co-editor moves or restyles the paragraph. A placeholder in the text would reach co-editors, and stay if the page died.

**Attacked** by a reviewer, who found five faults in the first fix. While she dragged words, the binding refused to move the selection, and the picture replaced those words (VW1): it now waits for the drag.
A selection of cells became one of text, so a pasted table overwrote other cells (VW2): cells are now followed, and if their words have changed the paste goes before the table. And Suggest was taken as it was on arrival (VW3).
A selected rule became a caret (VW5). An undo did not wait for the paste, and took back the typing before it for good (VW6).

**Left.** A table that is pasted at a cursor in a cell overwrites the cells beside that as they are on its arrival.

**Test.** `web/test/late-actions.test.ts`.
