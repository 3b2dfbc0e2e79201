# BE2: mending a tie left behind the work of a co-editor who had not seen the move

**Found by** somebody attacking the fix for KN10.

**How it showed.** Ben's new paragraph was logged and then moved. Ann went offline between the two, commented on that paragraph and
deleted from it. Her comment lost its words, and what she deleted was back.

**Cause.** The first fix for [KN10](KN10-typing-at-a-paragraphs-end.md) moved text that others could have seen. The text has no move, only a
deletion and an insertion.

**Fix.** Only text that is in no push that could be logged is given another place, and its first edits are taken out of the outbox. So the log
never has it in the wrong place, and no time or size decides.

**Test.** "a comment and a deletion hold, if their writer left…" in `web/test/paragraph-ends.test.ts`;
`TestSwappedTextIsLoggedOnceAndNothingElseChanges` and `TestTextThatMayHaveBeenPushedIsNeverSwapped` in `internal/replica`.

**Cost.** Some ties that the move had mended now stay: [BE4](BE4-ties-that-are-not-mended.md).
