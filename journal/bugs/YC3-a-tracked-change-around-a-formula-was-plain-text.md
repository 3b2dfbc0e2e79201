# YC3: a tracked change around a formula outside any paragraph was read as plain text

**Found by** a tester of the fix of XG4, with Word files that were written by hand.

**How it showed.** A deleted formula and its replacement, directly in the body, became two plain paragraphs, and a moved one was there twice. That was not listed.
So did a whole paragraph within a `w:del`.

**Cause.** `story.blocks` passed through `ins`, `del`, `moveFrom` and `moveTo` as it does through a content control.

**Fix.** The text of the paragraphs and formulas within such an element gets its mark. Their breaks do not, nor do the cells of a table there: Word tracks those in other ways.

**Test.** The cases of `TestWordsOtherSpellingsOfListsChangesAndLinksAreKept` that start with `del` or `moveTo`.

**Attacked.** On a real server, with 40 files written by hand that put a tracked change around headings, code, quotes, tables, text boxes and other changes. No words were lost.
If two authors' changes of one kind are nested, the text gets both, and a Word export keeps one.
