# ED12: *Reject all* did not give back the original blocks

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** A suggested table left a cell, a pasted heading left its style, and text joined to a code block lost its marks.

**Cause.** Edits restyle markers that they keep, and that went through untracked. Verdicts also guessed at joins that the edit had decided.

**Fix.** The marker notes what it was, in `block.restyle`, and rejecting puts that back (`web/src/suggestions/restyle.ts`). Text that loses
marks in such an edit is struck and suggested anew. Striking each restyled marker and inserting another was rejected: Enter in an
item with a list under it would show every later item twice.

**Test.** "rejecting all gives back the original…" in `web/test/editing.test.ts`; "one suggested edit is exact…" and "rejecting many suggested
edits…" in `suggestions.test.ts`, which are random.

**Cost.** One more attribute while the suggestion is open. Word files do not have it. Opposite verdicts keep the text, in the old style.

**Attacked.** With the random tests at full size, which found [BE3](BE3-a-code-block-revived-struck-words.md), and by rejecting suggestions one at a time
in random order, which was exact.
Exports and imports of such suggestions found [HB8](HB8-a-copy-forgets-a-suggestions-list.md).
