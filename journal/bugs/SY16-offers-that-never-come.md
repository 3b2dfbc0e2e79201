# SY16: two offers that never came kept everybody out

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A writer began two offers of 64 MiB, and sent an empty part now and then.

**Cause.** Room was reserved for the declared size, and an empty part counted as progress.

**Fix.** Only bytes that have arrived count. Each subject has one offer at a time, a position that the log has is refused at once,
and if all offers are too much, the largest gives way. There is no deadline, so slow links still pass.

**Tests.** `TestOffersThatNeverComeKeepNoLaptopOut`.

**Cost.** Laptops that share a subject offer one manuscript in turn.
