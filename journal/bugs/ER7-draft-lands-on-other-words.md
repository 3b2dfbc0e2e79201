# ER7: a half-written comment landed on other words

**Found by** the tester of reviewing.

**How it showed.** A co-editor cut and pasted its words. It went to equal words in another sentence; or, if it was posted before the paste, to none.

**Cause.** A draft took the nearest equal words in the whole text, and was forgotten once posted.

**Fix.** A deleted passage keeps what was deleted around it, and is back only where a change inserts all of that. The page goes on following it after
the comment is posted, and ties the thread to it then.

**Cost.** If the page is closed between the posting and the paste, the thread stays on nothing. A draft that is reloaded still takes the nearest
equal words.

**Test.** `web/test/draft-passages.test.ts`.
