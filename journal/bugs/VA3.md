# VA3: a dry run or a copy ended the cover of a lost edit

**Found by** the reviewer of the API's fixes.

**How it showed.** An edit's answer was lost, the same client copied the book or asked what a revert would do, and the edit's repeat was made again.

**Cause.** The fix of [AP1](AP1.md) took each such call for a write to the book in its path.

**Fix.** A dry run writes to no book, and a copy to the one that it makes.

**Cost.** None.

**Test.** `TestOnlyAWriteToItsBookSupersedesACall`; `web/test/keys.test.ts`.
