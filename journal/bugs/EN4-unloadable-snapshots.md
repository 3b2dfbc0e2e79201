# EN4: a writer could make every snapshot unloadable

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** A writer kept its pin, and typed and deleted 2^30 letters. Every cut then failed, and so did co-editors' restarts.

**Cause.** Joined tombstones weigh 16 however many they are, but a snapshot holds only 2^30 records.

**Fix.** A Seal logs at least one for every 8 records, without the discount for pins. So the writer is stopped at about 806 million, and
retiring its laptop frees them. Offers are weighed in the same way.

**Tests.** `TestWhatIsAcceptedCanBeLoadedAgain` in `text`, and through an owner, `TestAWriterWhoFillsABookWithDeadTextIsStoppedAndCanBeRetired`
in `internal/replica`. Both are slow.
