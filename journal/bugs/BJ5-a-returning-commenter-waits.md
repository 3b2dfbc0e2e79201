# BJ5: a returning commenter waited if pins had used the commenters' room

**Found by** somebody attacking the fix for KN1.

**How it showed.** What is kept for absent laptops can bring a book's weight to 56 MiB, which takes somewhat more than 30 of them on the most
revised full-size book. A commenter who returned then was refused, and its pin stayed. If all of them were commenters, none ever got through.

**Cause.** Writers' late edits have more room ([KN14](KN14-absent-laptops-fill-a-book.md)). Commenters' had none, since a hostile one can make
every edit late, and must never use the writers' room ([KN1](KN1-a-commenter-freezes-a-book.md)).

**Fix.** The overdraft is bounded by a count, and not by a weight: 1,024 late edits for each subject and 3,072 in all, until a cut finds the book
lighter than 56 MiB. Each commenter that gets through releases a pin, which brings that about. The owner keeps the count, and stays in memory
while it is not 0. A crowded text gets no overdraft, or that could bury it; its Seal says so by an odd weight. Nor does one that shows all that weight.

**Cost.** Commenters can add about a MiB beyond their limit, and again whenever the book gets a new owner, which they cannot cause.
One with more than 1,024 unsent edits still waits for others to return, as do all once hostile ones have used the overdraft up.

**Tests.** `TestAReturningCommenterGetsThroughThoughPinsHaveUsedTheCommentersRoom` in `internal/replica`, and
`TestCommentersOverdrawByOneWindowUntilTheTextIsLighter` in `internal/owner`.

**Attacked.** With a change of owner, which broke it (BC2, fixed).
