# QX6: a link stays though both writers have undone theirs (open)

**Found by** the tester of the core.

**How it shows.** Ann and Ben link one word apart. Ben hears of Ann's link, each undoes, and Ann's link stays.

**Cause.** Ben's undo gives way to the rival that [EG14's fix](EG14-undone-format-wipes-a-co-editors.md) has recorded. Ann had not seen that record, so her undo did not change it.

**Fix.** None has been tried.

**Test.** `TestALinkGoesOnceBothOfItsWritersHaveUndoneIt` is expected to fail.
