# HB2: cells that were pasted over others shared their letters, and a verdict in Word could then delete old text

**Found by** a fresh reader who was attacking the fix for ED8.

**How it showed.** Two cells were pasted, with "1974" over a "1984" that a co-editor deleted, which left "74". When a suggested paste made the
table longer, an old cell's text ended up in the new row. *Reject all* in Word took that row away, and the import deleted the text.

**Cause.** prosemirror-tables makes such a paste itself, and does not mark it as one. So [ED8](ED8-typing-over-a-selection.md)'s fix
took it for a command that rebuilds blocks, and kept the common ends.

**Fix.** The edit that follows the reading of the clipboard is a paste. And since text can be typed in a suggested row too, a Word file
does not track a row if only some of its text shares the change. That is listed, as are the changes of style that Word files lack.

**Tests.** "a cell that is pasted over another…" and "a row that a suggested paste adds…" in `web/test/editing.test.ts`;
`TestAVerdictInWordCannotTakeOtherTextAwayWithARow` in internal/convert.

**Cost.** Such a row stays a suggestion after a verdict in Word.
