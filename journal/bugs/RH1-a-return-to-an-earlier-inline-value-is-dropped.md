# RH1: a program's return to an earlier inline value was dropped

**Found by** the tester of the fixes. New in 1.3: 35 of 150 tries, against none before 6622602e. Release 1.2 was not tried.

**How it shows.** An inline node's `$content` has `$ids`, as editors write it. A program sets it to "AB", and at once to "A" again, while a co-editor types elsewhere in the book. "AB" is saved.
A value without `$ids` is not affected.

**Cause.** While an update is on its way to a page, `mergeInline` in `internal/view/inline.go` merges a new value with the page's own earlier one. By its ids "A" has not seen "B", so that is kept.

**Fix.** A page says which value its edit has replaced, and the engine merges from that; see [X27](X27-cut-and-paste-dropped-marks.md#the-value-that-was-replaced).

**Test.** `TestAnInlineNodeGoesBackToAnEarlierValueWhileOthersTypeElsewhere`.
