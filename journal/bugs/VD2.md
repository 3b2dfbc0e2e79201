# VD2: an edit that was dated ahead left an old text exact

**Found by** the reviewer of [the dates](../dating-edits.md).

**How it showed.** The store's clock was a day ahead during one edit, and was then corrected. `--at` called the text before that edit exact for the hours after it.

**Cause.** A version's end was believed, though it lay in the future.

**Fix.** A version is not exact if its end is after the present, or after a change that followed it.

**What is left.** If the book has no edit until the clock has reached the wrong date, nothing shows the mistake any more, and the old text is called exact again.
A lapse for each step back of the clock would cure that, but one reading of 2099 would then make every book inexact for good.

**Cost.** None.

**Test.** `TestTheTextBeforeAnEditThatWasDatedAheadIsNotExact`.
