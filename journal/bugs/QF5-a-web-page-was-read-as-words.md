# QF5: a pasted web page was read as Word's

**Found by** the tester of the fixes to the editor.

**How it showed.** "5 × 3 µm" became "5 ⋅ 3 ∝m", and a visible paragraph within a hidden one was dropped.

**Cause.** Word's rules for the Symbol font and for style sheets were applied to any HTML.

**Fix.** Sheets, and the Symbol font's codes beyond ASCII, count only in what an office program has copied. Visibility is inherited, and decided for each text.

**Cost.** None.

**Tests.** `web/test/whole-things.test.ts`.
