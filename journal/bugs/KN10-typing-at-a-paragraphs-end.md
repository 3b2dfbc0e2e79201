# KN10 (ED20): typing at a paragraph's end landed in a co-editor's new paragraph or footnote

**How it showed.** Ann typed after "One" while Ben pressed Enter there, and it read "One", "BENANN".

**Cause.** Both insert after one character, so their stamps decide.

**Fix.** The laptop that reaches the log later sees the other text arrive beside its own unsent text, and moves its own
(`web/internal/engine/ties.go`). That also works after a restart, with the manuscript closed. Pages are told that the other text
moved, so cursors and undo stay with their words.

No way of writing blocks does it. Inserting after the next marker moves the tie to the next paragraph's start, and fails at the
text's end. End markers help only if they were there before both left, which in 1.0's manuscripts they are not. A higher era loses to a later cut.

**Test.** "typing at the end of a paragraph stays there…" in `web/test/apart.test.ts`; "words typed at the end of a paragraph…" in
`editing.test.ts`; `paragraph-ends.test.ts`.

**Cost.** The log has the moved text twice, once deleted. The package otherwise logs exactly what was typed, and the audit checks that, so an
editor must ask for this with `ParagraphEnds`. Stet's own does. A tie stays if the later laptop is a Go laptop or one of 1.0.

**Attacked.** With three writers who suggest, comment and lose their networks at random: no letter or comment was lost or doubled, and the
moves came to rest. With a slow link, the move undid a co-editor's work: [BE1](BE1-a-move-undid-a-co-editors-work.md), and
[BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md), which is open. [BE4](BE4-ties-that-are-not-mended.md) lists the ties that stay.
