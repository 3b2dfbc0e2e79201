# SX1: a held-up ask took a pin for a laptop that had left

**Found by** the simulator.

**How it showed.** In 2 of 100,000 simulated runs (seeds 25274 and 53689, at the time) a pin stayed for good, and with it deleted text.

**Cause.** A Leave records the laptop's last ask, so that one which is still on its way is refused. But a store that goes back in time forgets the Leave, and a laptop
that leaves a deleted manuscript logs none. The late ask was granted. The laptop's farewell then took that grant for a copy's, since it was dated after its own last.
That was the third failure of going by dates, after [BB1](BB1-a-repeated-leave-retired-a-copy.md) and [TG4](TG4-a-leavers-pin-after-two-restores.md).

**Fix.** A farewell goes by the numbers of asks alone, so it releases whatever its own laptop has asked for. A writer that has not read the latest restore or
deletion is *challenged*: it gets StaleAsk with a very high number that the owner picks, and must ask with just the next (`owner/challenge.go`). A held-up ask cannot.
A copy of the leaver's disk does, and so gets above the leaver's numbers. Laptops of 1.0 answer StaleAsk in that way already. The dates are gone from the notes.

**Tests.** `TestAHeldUpAskTakesNoPinAfterARestoreOrADeletion` in `internal/owner`, and those of TG4 and BB1.

**Cost.** One more round trip, and one more sync of the laptop's disk, for a writer's first ask after a restore or a deletion. That includes every newcomer to a manuscript
that was ever restored or deleted. The dates also protected a copy after a loss that nobody had noticed, which the challenge cannot: see BB1.

**Attacked.** By reading: lost and repeated answers, a new session or a restart between the two asks, imports, and the bounds of 1.0's laptops on such numbers. Nothing broke.

**Stray pins with `-aged`.** On 429b4c0, 8 of 3,000 seeds fail on one (133, 452, 770, 2171, 2224, 2419, 2692, 2989), and so do 857, 2259 and 2348 with `-raft -disaster rollback`.
In each, an old connection's ask arrives again after its laptop has left and the ledger has forgotten that, so it is granted as a newcomer's. The simulator waits
one minute. Given time for the repeated farewells, each pin goes, within 41 minutes, and each seed passes. A real ledger remembers at least 128 leavers, so the ask would have to be
held up while so many more leave the manuscript. Nothing was changed.
