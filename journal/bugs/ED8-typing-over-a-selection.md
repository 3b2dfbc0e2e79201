# ED8: typing over a selection reused its letters

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** Two people who replaced "cat" with "cow" and "dog" got "dogow".

**Cause.** Whatever a step replaced was compared with the new text, and the common ends were kept.

**Fix.** `isOverwritten` in `match.ts`: a paste, a replacement within one block, and a replacement of the selection share nothing with the old
text. Only commands that rebuild blocks, such as `setContent`, are still compared.

**Test.** "a word that is typed over another…" and "a sentence that is pasted over another…" in `web/test/editing.test.ts`.

**Cost.** A replacement stores all of its text.

**Attacked.** Pasting a table's cells still shared letters: [HB2](HB2-pasted-cells.md).
