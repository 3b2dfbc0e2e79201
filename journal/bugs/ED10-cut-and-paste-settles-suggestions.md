# ED10: cutting and pasting settled suggestions

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** Struck words came back as plain text, and insertions were accepted.

**Cause.** Suggestions had no parse rules, and the binding took pasted ones for inherited ones.

**Fix.** Marks and suggested breaks are drawn with their time and parsed again. Pasted HTML keeps its suggestions, and in suggesting
mode struck text stays struck. A paste as plain text still has the struck words, as the writer sees them.

**Test.** "a sentence that is cut and pasted keeps its suggestions" in `web/test/editor-faults.test.ts`; "suggestions move with a passage…" in
`suggestions.test.ts`.
