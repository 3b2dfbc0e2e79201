# ED13: on a full disk the editor said that the work was on it

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** After going to another manuscript and back, unwritten edits showed as "On this laptop", and the tab closed
unasked.

**Cause.** `writing` came only from the present object's own pending edits.

**Fix.** The engine reports `unwritten` in each status and summary. The state is also `writing` while an image is on its way
to the disk. The editor guards unloading for the whole page, by `stet.writing`.

**Test.** "a tab does not close unasked over edits that a full disk has refused" in `web/test/editor-faults.test.ts`; both
`crashes-*.test.ts` check every claim of the status.
