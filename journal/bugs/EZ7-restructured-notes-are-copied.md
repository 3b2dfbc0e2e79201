# EZ7: restructured notes are copied

**Found by** `make suggestions`.

**How it shows.** In seed 375 of one writer's commands, a note becomes a quotation and is put back as a copy, with a letter that had been struck. In seed 510, rejecting leaves a note's
paragraph without its style. In 3 of 100 concurrent histories (16, 24 and 47, but not each time), an edit copied letters that were still in the text.

The referee now excuses a letter in a revived note only if that writer had seen it in the same note.

**What failed.** See [EZ2](EZ2-a-moved-struck-break-stays.md).

**Cause and fix.** A note that is struck whole while its reference stays is suggested anew. That copy was made of all that had no survivor, which included struck letters. It now leaves those out.
Refusing the commands that lift a paragraph out of a note was built too, and taken out: a note is isolating, so in 240 histories no command did.

**Test.** "a note that is put back revives no struck letter" in `web/test/suggestions.test.ts`.

**What stays.** Of 1,000 seeds of one writer's commands, 767 still fails, and is marked so. A note was struck with its words, and later suggested anew, whole; accepting all then keeps words that the writer had deleted.
That may be what a pasted reference should do. It has not been traced. `make suggestions` also stops at [OL2](OL2-spans-were-counted-without-empty-rows.md)'s rest.
