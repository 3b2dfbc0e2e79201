# QX6: a link stayed though both writers had undone theirs

**Found by** the tester of the core.

**How it shows.** Ann and Ben link one word apart. Ben hears of Ann's link, each undoes, and Ann's link stays.

**Cause.** Ben's undo gives way to the rival that [EG14's fix](EG14-undone-format-wipes-a-co-editors.md) has recorded. Ann had not seen that record, so her undo did not change it.

**Fix.** An undo leaves a second unseen note, with a hash of the value that it takes back. A laptop that has given way to that value, and then reads the note, undoes it too.

Reading the log's value failed. Her undo can rank below his first link, so the log shows nothing of it. Nor does the first note tell an undo from a redo.

**Cost.** One more edit for each undone format. It is a removal, so cuts drop it.

**Test.** `TestALinkGoesOnceBothOfItsWritersHaveUndoneIt`.
