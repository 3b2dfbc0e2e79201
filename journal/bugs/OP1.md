# OP1: a backup parted a book from its comments

**Found by** the tester of the operator's tools.

**How it showed.** A backup ran during an untrash. Once that was restored, the book was in use, and its comments were in the trash for ever.

**Cause.** That of [OQ3](OQ3.md): a backup reads the two at different moments, and nothing compared them later.

**Fix.** The same. If it is the book that is in the trash, its comments follow when it is first asked for, or when the recovery ends.

**Cost.** None more.

**Test.** `TestTheTrashKeepsItsLaw`, whose calls are cut off between the two.
