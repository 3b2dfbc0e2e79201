# HP21: a trial on a copy spoiled the file for its book

**Found by** the tester of a publisher's backend.

**How it showed.** The book refused the file, whose stamp was now the copy's.

**Cause.** `stet` kept the old stamp only if all of the text had been replaced.

**Fix.** The answer says if the stamp is not this manuscript's, and `stet` then keeps it in `FILE.stet`. Reading also showed that the first fix of HP18 would have dropped that file's new replies, since the copy's record had them. So another book's record counts only under the file's own stamp.

**Cost.** None.

**Tests.** `TestAFileThatWasTriedOnACopyGoesToItsBookWithItsComments`.
