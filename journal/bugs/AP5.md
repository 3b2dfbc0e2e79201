# AP5: a verdict through the API settled words that were never listed

**Found by** the tester of the API.

**How it showed.** A program listed "ten pounds", the freelancer appended " a word, paid in advance", and the program's verdict on the listed id accepted it all.

**Cause.** One id served as the handle of a stream and as a record of what had been seen.

**Fix.** They are two. The id in an edit's answer is the handle, and works as before. A listed id is that handle followed by a hash of the words, so a verdict on an old listing is `not_found`.

A reviewer (VA4) showed that a program which looks for its own id in the list would take each open suggestion for settled. So its author is listed the handle alone, having sent all of its chunks.

**Cost.** A program that looks for the answer's id in a list that it has got under another name must now compare the start.

**Left.** A backend that streams and gives verdicts under one name can still accept a chunk that it sent after its listing.

**Not taken.** The two ids can be kept equal until the first chunk. But then a listing from before that chunk is the handle, so only the stream's author could be allowed to use that.
This was built, and it refused a second program's verdict on a stream that it had been handed.

**Test.** `TestAVerdictSettlesOnlyTheWordsThatWereListed`. Two older tests compared the ids, and now compare the start.
