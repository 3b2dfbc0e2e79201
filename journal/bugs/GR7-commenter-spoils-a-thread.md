# GR7: a commenter made a writer's thread vanish by typing one letter

**Found by** the tester of access and erasure.

**How it showed.** A commenter typed "x" into Ann's line in `novel/comments`. It no longer parsed, so he could delete her thread.

**Cause.** The owner let a commenter insert anywhere, since it never read the text.

**Fix.** [It now reads it](../reviewing-commenters.md), and refuses an insertion or a mark within a note, and a note before its thread's first.
Readers begin a new line wherever a note begins, so text that is typed just before one does no harm.

**Found on the way.** A remark of over 32 kB was sent in parts, and another laptop's could land between them. Both were then unreadable. It is now logged whole.

**Tests.** `TestACommenterSpoilsNobodysRemark`, `TestCommentersWhoWriteAtOnceAreAllSavedAndVerified`.
