# EW6: a double correction went unlisted

**Found by** the tester of writing in the editor.

**How it showed.** Two writers each replaced "secnd" by "second". The book read "secondsecond", and no crossed edit was listed.

**Cause.** The report had no kind for two replacements of the same letters.

**Fix.** It lists them as `doubled`, and also the same words typed in one place. Both stay: dropping one would be a guess.

**Cost.** Each return with unsent edits now compares the merge from the other side too.

**Test.** `web/test/away.test.ts` and `web/internal/away/doubled_test.go`.
