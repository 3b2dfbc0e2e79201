# AU1: a deletion was done twice, or late, and destroyed the next manuscript

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A server missed the owner's answer to a DELETE and sent it again, or sent it after it had answered 503. By then
the name was another manuscript's.

**Cause.** `server.Call` repeats any request, and `Erase` did not say which manuscript of that name it meant.

**Fix.** `Ledger.Life` numbers the manuscripts of one name, from fields that the ledger already had. The API reads it first, for
the comments too, and the owner does nothing unless it still matches (`internal/server/lives.go`). The API never aims again at a
later life. An owner remembers which lives a deletion has ended, so a repeat gets 204, and which only discards have separated, so
a deletion that overlaps a discard still goes ahead. If a new owner cannot tell, the answer is 503, and says that the name is in
use again.

**Test.** `TestADeletionIsDoneOnce` and `TestADeletionThatFailedSparesTheNextManuscript`, in internal/e2e;
`TestALateCallDoesNothingToALaterLife`, in internal/api.

**Cost.** A deletion takes two more calls to owners. A server or owner of 1.0 neither sends nor checks the life.

**What remains.** A request that is already on its way when the server answers 503 can still delete the manuscript that it was
meant for. Nothing can recall it.

**Attacked.** A repeat while the name is being made again erased the new comments (BV3). A first comment could follow the deletion (BV2).
Deleting and making again were run with servers and owners of 1.0 in each combination, and left no version or image.
