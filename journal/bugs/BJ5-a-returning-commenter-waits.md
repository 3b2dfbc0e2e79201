# BJ5 (open): a returning commenter waits if pins have used the commenters' room

**How it shows.** What is kept for absent laptops can bring a book's weight to 56 MiB, which takes somewhat more than 30 of them on the most
revised full-size book. A commenter who returns then is refused, and its pin stays. That lasts until writers return, or an operator retires
some laptop. Nothing is lost, and writers still save.

**Cause.** Writers' late edits have more room ([KN14](KN14-absent-laptops-fill-a-book.md)). Commenters' have none, since they must never use the writers' ([KN1](KN1-a-commenter-freezes-a-book.md)).

**Not fixed.** A hostile commenter can make every edit a late one, and can raise the weight through its own pin, which the owner cannot tell
from an honest one. So any room beyond 64 MiB lets it stop the writers, and any below only moves the number of laptops. A small allowance
for each subject would need a count in the ledger, whose encoding 1.0's laptops fix.

**Test.** `TestAReturningCommenterGetsThroughThoughPinsHaveUsedTheCommentersRoom` in `internal/replica`, marked as expected to fail.
