# ER32: a stale list of the trash erased a book in use

**Found by** the tester of reviewing in the editor.

**How it showed.** Another admin had brought the book back and typed in it. "Delete it for good" erased it.

**Cause.** The editor sent a plain DELETE.

**Fix.** It sends `?trashed=true`. The owner dooms the book only if that is in the trash, and otherwise the call gets 409 `not_in_trash`.

**Cost.** One more commit for such a deletion.

**Test.** `TestOnlyABookInTheTrashIsDeletedFromThere`; `web/test/library.test.ts`.
