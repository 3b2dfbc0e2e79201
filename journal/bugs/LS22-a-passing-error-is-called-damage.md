# LS22: Go called one failed read damage

**Found by** the tester of laptops' storage, as a lead.

**How it showed.** `Manuscript` gave `ErrDamaged`. A program that then called `Recover` set sound edits aside.

**Cause.** Every error in reading a log was wrapped so.

**Fix.** An I/O error is returned as it is.

**Cost.** None.

**Test.** `TestNoOneFailedCallLosesAnEditOrPassesForDamage` fails each call on the files of a start, a write and closing in turn.
