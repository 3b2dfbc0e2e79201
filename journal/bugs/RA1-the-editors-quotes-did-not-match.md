# RA1: after a restore, a commenter could not bring back a highlight across paragraphs

**Found by** a tester of [the fix of X26's highlights](X26-a-commenter-offers-other-words.md#highlights), which caused it.

**How it showed.** Of six comments that were made in the editor, four lost their highlights: across paragraphs, over a line break, over a footnote's reference, and a long one with an emoji.

**Cause.** The owner compared a highlight with its quote as Go writes that. The editor puts a space between blocks and nothing for an inline node, and cuts at 200 of ProseMirror's positions.

**Fix.** Both are compared without white space and inline nodes, and a quote of 100 characters or more may have been cut short.

**Cost.** A hostile commenter can choose where more highlights end, though not where they begin.

**Test.** `TestAHighlightIsOnItsQuoteAsTheEditorWritesThat`.

**A rest (RA4).** The editor quotes only the first of several selected cells, so the service cannot check the others, and refuses that highlight from a commenter. `TestAGuestBringsBackALostHighlightOfSeveralCells` is expected to fail.
