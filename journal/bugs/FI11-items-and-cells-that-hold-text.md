# FI11 (EN15): imports broke up items, cells and quotations that hold text directly

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** `taskItem("Buy milk")` became an empty item and a paragraph, in an import from Yjs or after any other import.

**Cause.** Go's reader took well-known names to mean what they do in Tiptap's default schema, and imports wrote its reading back
everywhere.

**Fix.** Repairs are no longer written back (see [FI4](FI4-values-of-marks.md)). `Read` keeps text in the block that its marker
names, takes a code block of lines for a container, and does not wrap a schema's own items, rows and cells. HTML, Markdown and
Word wrap those only in the file (`blocks.Conform`).

**Test.** `TestAnImportLeavesAloneItemsAndCellsThatHoldText`, `TestAChangeToOneParagraphTouchesNoOtherBlock`,
web/test/text-blocks.test.ts, web/test/marks.test.ts.

**Cost.** `Tree()` gives a different tree for such texts.

**Attacked.** A level of 1 was still dropped on the way in: [BI9](BI9-a-level-of-one-was-dropped.md).
