# QX7: the repeat of a book's first import was refused in spite of its key

**Found by** the tester of the core.

**How it showed.** A program missed the answer, and Ann typed a word. The repeat got 428, and was told to use `--force`, which would have deleted that word.

**Cause.** A key was heeded only if the import had stored its body, and a first import stores none.

**Fix.** With no body, it is answered as the repeat of any import that has replaced the text.

**Test.** `TestABooksFirstImportGetsItsAnswerAgainThoughSomebodyHasTyped`.
