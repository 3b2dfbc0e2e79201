# RC7: a rejected move left a co-editor's paragraph in a cell

**Found by** the tester who attacked [the fix of QQ5 and QQ8](QQ5-QQ8-a-new-break-had-a-stale-path.md). New in 1.3: 12 of 200 random histories are wrong after *Reject all* that were right before that fix.

**How it shows.** Ben, offline, presses Enter in a paragraph and types. Ann, with *Suggest* on, cuts that paragraph's words and pastes them in a cell. Ben returns, and all is rejected.
His new paragraph is then a table of one cell. If she pasted in a note, it is a second note with the same number.

**Cause,** by reading, and not shown by a revert. `lookAtBreaks` (0b503897) gives Ben's marker the cell's path, and the rejection moves it back with that. An undo rejoins such a marker
(`internal/view/tables.go`), but a verdict does not. The verdict has seen the marker, so `lookAtBreaks` does not take it for new.

**Fix.** After a verdict, each break within the words that it has moved takes the cell or note that those are back in, or the body (`lookAtRejectedBreaks`). It need not be new: a suggested move's words are those of one block, so
any break within them is a co-editor's.

**Cost.** Two passes over the text for a verdict that moves such a break.

**Test.** "a rejected move gives back a co-editor's paragraph", in `web/test/open-undos.test.ts`.
