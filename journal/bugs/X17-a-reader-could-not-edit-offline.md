# X17: a laptop that had only read a book refused edits until it had synced

**Found by** the reader who listed the promises.

**How it showed.** A reader got a token to write, and could not type offline.

**Cause.** It held no pin, so its edits might not be placed exactly.

**Fix.** It writes under the cut that it has. If that is the one granted, the edits merge exactly, and otherwise as after a released pin. The first try jammed a reader who had become only a commenter, so such text is now treated as that from before a first sync.

**Cost.** Such edits may take the fallback.

**Test.** `TestALaptopThatHasOnlyReadTakesEditsOffline`.

**What is left.** JavaScript still waits where the tokens leave open whether it may write, since an edit that is never taken would also stop its reading. So does any laptop that hides old verdicts by edits which it never sends.

Go does not read its token's grants. It took such edits for a while, and a tester (QM2) showed that they vanished or stopped its reading if it could not write. So it waits again.
