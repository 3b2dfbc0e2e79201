# AP17: an outright correction of struck words outlived the verdict

**Found by** the tester of the API.

**How it showed.** A sentence was suggested for deletion, and a program corrected a word of it without `suggest`. Accepting left "Keep this.receive".

**Cause.** Only a call that suggests looked for struck words.

**Fix.** Both look, before they part, and answer `overlaps`.

**Cost.** An outright replacement now reads its quote's marks, and is `unsupported` beyond 262,144 of them, as a suggestion is.

**Test.** `TestStruckWordsAreNotCorrectedOutright`.
