# HP16, HP19, ER11: merges looked only at characters that touch

**Found by** the tester of a publisher's backend, and the tester of reviewing in the editor.

**How it showed.** A cited footnote was emptied, and a list split in three. An accepted file had sentences twice, or joined the wrong paragraphs. A new comment made a correction under it a conflict.

**Cause.** Nobody read the result. An overlay undid one half of a co-editor's split.

**Fix.** A merge is refused if it leaves a reference with no note that neither side had, and lists a list or table that has come apart. An overlay undoes both halves of a split, and lists a join whose first paragraph has gone elsewhere. A comment that keeps some of its words is no conflict.

**Cost.** Four more passes over the text in a merge. The corrected word lacks the new comment's highlight.

**Tests.** `TestAMergeIsReadForWhatNeitherSideHad`, and `web/test/whole-things.test.ts`.
