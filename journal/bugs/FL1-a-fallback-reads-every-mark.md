# FL1: a laptop without a `MarkLimit` reads every mark when it falls back

**Still open.** No fix has been built. Nothing is lost, and a laptop with a `MarkLimit` is not affected.

**How it showed.** A book is buried in 4,000 nested comments, an operator restores an earlier version, and a laptop returns with an
offline edit. With a `MarkLimit` its fallback takes a second. Without one it allocates 5 GB. It took 12 to 60 s, and once over five
minutes under the race detector, which failed the test. The cost grows with the square of the comments.

**Cause.** `Manuscript.read` in `internal/replica/fallback.go` gives up on a crowded text only if a limit is set. Otherwise it reads
all, so that an honest book with many long comments is neither refused nor merged with fewer marks.

**What to try.** Read the laptop's own copy with few marks whenever only that copy is too crowded and its unsent edits set no marks.
That leaves a book that is still buried, for which the fallback would have to work on ranges and not on a Delta.

**Test.** `TestALaptopWithoutAMarkLimitCanAffordToLeaveABuriedBook` in `internal/lab/siege`, which is expected to fail.
`TestALaptopWithoutAMarkLimitKeepsItsOfflineEditToABuriedBook` shows that the edit arrives, with 500 comments.
