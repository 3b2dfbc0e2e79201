# KN135: a repeated import left a paragraph in two forms (partly open)

**Found by** the developer of [receipts](../receipts.md).

**Cause.** The merge's base took in a repeat only if nobody had written before it.

**Fix.** The repeat's own edits are applied to the base, without those that name others' words. It counts if what applies is as long as the first import.

**Cost.** A copy of the text for each repeat, in such a merge.

**Tests.** `TestAParagraphOfARepeatedImportIsThereInOneForm`. If the repeat hangs its words on a co-editor's, they have no place in the base:
`TestAParagraphOfAnImportThatIsRepeatedBesideNewWordsIsThereInOneForm` is expected to fail.
