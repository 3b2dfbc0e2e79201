# ED8: Backspace stepped through struck words

**Found by** a tester of the editor.

**How it showed.** With *Suggest* on, a writer cut a paragraph's words, pressed Backspace and typed. The line was not struck, and the letter landed among the struck words.

**Cause.** The cursor stood after those, and Backspace struck the last letter again.

**Fix.** While suggesting, Backspace and Delete first pass over the struck text in their block, so they act on what they would with *Suggest* off.

**Test.** `web/test/beside-moves.test.ts`.
