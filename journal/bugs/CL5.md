# CL5: a discarded book stayed in a Go laptop's database

**Found by** the tester of the clients.

**How it showed.** `Discard` failed on a full disk. The book was no longer listed, and a repeat succeeded, but the book and its discarded words stayed in `stet.db`, where no call could reach them.

**Cause.** The laptop forgot where the book's log was before its removal was committed. The next manuscript of that name then set the old log aside, as `Recover` does with a damaged one.

**Fix.** The laptop remembers the log until it has been deleted, and lists the name if that has failed. A new manuscript of that name takes the log over, so its first write replaces it, and its removal removes it. `Leave` takes the same path.

**Cost.** None measured. If the call is not repeated, the next start finds the book as it was.

**Test.** `TestADiscardThatFailedCanBeRepeated`.
