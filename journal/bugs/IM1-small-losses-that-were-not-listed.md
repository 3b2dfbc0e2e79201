# IM1: three small losses in imports were not listed

**Found by** the outside reviewer of 1.0's files, versions and backups, among the smaller things.

**How it showed.** Cells beyond a Markdown table's header were dropped, `<q>` lost its quotation marks, and a drop cap in Word
became a paragraph of one letter.

**Cause.** The readers did not know these.

**Fix.** The cells are listed, since GitHub drops them too. `<q>` gets its marks, and a drop cap starts the next paragraph.

**Test.** `TestNothingInMarkdownIsDroppedInSilence`, `TestADropCapStartsItsParagraph`.

**Cost.** None.

**Attacked.** Other messy files found [HB4](HB4-imports-lost-words-in-silence.md).
