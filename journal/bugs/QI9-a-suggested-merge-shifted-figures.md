# QI9: a suggested merge shifted figures

**Found by** a tester of the clients.

**How it showed.** While a merge of two cells was suggested, the lower row's figures stood under the wrong headings.

**Cause.** The span held at once, though the struck cell still took its place.

**Fix.** The binding shows the earlier span until the verdict. So does `blocks.Read`, and with it every export.

**Cost.** In a file, the suggestion only moves the words. Accepting it there merges no cells.

**Test.** `web/test/suggested-tables.test.ts`.
