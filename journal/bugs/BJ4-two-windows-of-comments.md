# BJ4: three commenters could bury a text while it was being cut

**Found by** somebody attacking the fix for KN1.

**How it showed.** By reading. [Commenters' share of a window](KN1-a-commenter-freezes-a-book.md) was renewed when a cut was logged, but their overlap is known only
at its Seal. So they could lay 6,144 comments on one character, beyond the 4,096 from which overlap counts against writers.

**Fix.** Their edits count until a Seal has weighed them. A new owner still starts the count afresh.

**Test.** `TestCommentersGetNewRoomOnlyOnceTheirLastEditsAreWeighed` in `internal/owner`.

**Attacked.** The test fails without the fix.
