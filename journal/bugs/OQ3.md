# OQ3: a recovered book left its comments in the trash

**Found by** the tester of the operator's tools.

**How it showed.** After a restore, a laptop brought a book out of the trash. No remark showed or was saved until somebody untrashed it again.

**Cause.** Only the API's call made the comments follow. An adoption, a backup or a call that was cut off changed one half alone.

**Fix.** The comments' owner looks at the book whenever either has changed its state or is taken up in the trash, and before it reports comments in the trash.

**Cost.** A call on comments in the trash waits for the book's owner too.

**Test.** `TestALaptopBringsABookAndItsCommentsOutOfTheTrash`; `TestTheTrashKeepsItsLaw`.
