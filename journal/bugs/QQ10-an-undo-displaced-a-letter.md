# QQ10: an undo displaced a letter

**Found by** the tester of the clients.

**How it showed.** Ben typed in a word over which Ann pasted two lines. After her undo, his letter was after the word in half of the runs.

**Cause.** The mend of their tie had moved it to the end of her first line. The undo took it for typing within her correction, and moved it out.

**Fix.** A letter that has the old word's mark stays.

**Cost.** None is known.

**Test.** `internal/view/old_word_test.go`.
