# EG25: no laptop could open a book with cold pins that had outgrown `--cut-memory-mib`, and none was told (partly fixed)

**Found by** the tester of the engine, on real processes.

**How it showed.** Two returning laptops and a new one waited for ever, with no refusal. `stet status` named no stuck book.

**Cause.** Laptops cannot read a shelf, so the owner thaws it for them. That asks for a cut's memory, failed, and was tried again in silence.

**Fix.** The laptops that wait get TooLarge, with the memory that is needed. They keep their edits and ask again. The book is listed as stuck at once.

**Still open.** They sync only once the operator has raised the flag. A thaw loads the text, thaws it and encodes it, so it was not charged as one copy.
Running it beyond the allowance could end the node, and then the next owner.

**Test.** `TestALaptopIsToldIfColdPinsAreTooHeavyToThaw`.
It failed 7 times in 200, because Ben synced with no new thaw, from what the owner had in memory. Its setup now restarts the server: 0 in 200.
