# QI9: a suggested merge shifted figures

**Found by** a tester of the clients.

**How it showed.** While a merge of two cells was suggested, the lower row's figures stood under the wrong headings.

**Cause.** The span held at once, though the struck cell still took its place.

**Fix.** The binding shows the earlier span until the verdict.

**Cost.** An export with the suggestion open still has both the span and the struck cell.

**Test.** `web/test/suggested-tables.test.ts`.
