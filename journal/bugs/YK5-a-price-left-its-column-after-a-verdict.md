# YK5: a price left its column after a verdict

**Found by** [attacking the fixes of moves](../attacking-the-fixes-of-1.4.md), which did not trace it.

**How it showed.** Ann suggested deleting a row, and accepted that. Ben, offline, typed in its last cell. His words ended in no cell, which the editor shows as the first column.

**Cause.** The mend that brings back a deleted row's markers skipped every cell with a suggestion. Ben's laptop reads the suggestion before the verdict, so his cells had one. If Ann was the later, the row came back.

**Fix.** It skips only the halves of a suggested move, since a verdict leaves the other half.

The row comes back with its deletion suggested again, in either order. Words that replace struck ones take the strike, as they do in any suggested deletion.

**Tests.** `TestWordsInARowThatAVerdictDropsKeepTheirCell`, and `web/test/kept-words.test.ts` in a browser.
