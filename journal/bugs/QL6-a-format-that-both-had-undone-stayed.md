# QL6. A format that both writers have undone stays

**Found by** the tester of [EG14's fix](EG14-undone-format-wipes-a-co-editors.md), which caused it.

**How it showed.** Both made a word bold, synced, and undid that apart. It stayed bold.

**Cause.** Each undo set the other's value, and removed the record of the two.

**Fix.** An undo updates the record. The later laptop then sees that both have given way, and sets the value that they found.

**Test.** `TestAnUndoneFormatGivesWayToItsRival`.
