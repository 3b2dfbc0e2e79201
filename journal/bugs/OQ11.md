# OQ11: `--keep-deleted 0` kept a book for 30 days

**Found by** the tester of the operator's tools.

**How it showed.** The flag was taken without a word, and the list gave a date 30 days ahead.

**Cause.** To the API's configuration, 0 means the default.

**Fix.** The command passes on the shortest time instead.

**Cost.** None.

**Test.** `TestATrashThatKeepsNothing`.
