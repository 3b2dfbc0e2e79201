# CE2: after a clock was set back, a fallback's copy had no button

**Found by** somebody attacking the fix for HB1.

**How it showed.** A fallback had been dismissed under a clock that was ahead. The copy from a later one, which may be the last of some words, was not offered.

**Cause.** The editor kept only the time of the newest dismissed copy, and hid all that were dated before it.

**Fix.** It keeps the time of each. What was dismissed in 1.0 still counts as it did.

**Test.** The last step of "the editor says what each fallback has left undone…", in web/test/editor.test.ts.

**Cost.** None.
