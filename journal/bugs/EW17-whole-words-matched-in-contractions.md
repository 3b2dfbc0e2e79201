# EW17: whole words matched in contractions

**Found by** the tester of writing.

**How it showed.** Replacing "won" changed "won’t".

**Cause.** An apostrophe ended a word.

**Fix.** One between letters does not, unless just an s follows: renaming Don should still reach "Don’s".

**Cost.** "it" is still found in "it’s".

**Test.** `web/test/footnote-edits.test.ts`.
