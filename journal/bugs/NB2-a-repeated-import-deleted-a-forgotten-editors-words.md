# NB2: a repeated import deleted the words of a forgotten editor

**Found by** somebody whose role is not recorded.

**How it showed.** An import into an old book was broken off. Ben, who had joined early and never edited, typed a word and left. After a cut the import was repeated, and his word was gone.

**Cause.** The repeat takes the text for its own work if the editors' rows are as they were. Ben's was not among them before, and was forgotten afterwards.

**Fix.** The rows of all laptops that joined before the attempt count, with or without an edit.

**Test.** `TestARepeatKeepsTheWordsOfAnEditorWhoIsForgotten`, in api.

**Cost.** If any such row has been forgotten, the repeat needs the attempt's steps and its version, as when somebody has typed.

**Attacked.** A tester broke real imports off with kill -9. The fix keeps the words of an editor who joined before the attempt, but not of one who joined after it (TF2).
The dead import keeps its pin, so its row outlasts his, once 128 more laptops have come and gone.
[TF2's rule](TF2-a-repeated-import-deleted-a-later-editors-words.md) has replaced this fix and its cost.
