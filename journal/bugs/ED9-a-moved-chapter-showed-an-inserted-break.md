# ED9: "While you were away" showed a break that nobody had made

**Found by** a tester of the editor.

**How it showed.** A chapter with a footnote was moved. The report had the move, and an inserted ¶.

**Cause.** The note was from a file, and the editor gave it an end marker as it moved it.

**Fix.** A change of nothing but end markers is not listed, since no reader sees those.

**Test.** `web/test/beside-moves.test.ts`.
