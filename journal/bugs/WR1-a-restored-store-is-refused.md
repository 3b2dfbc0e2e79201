# WR1 (open): a store is refused just after its restore

**Found by** the simulator: `go test ./internal/lab/sim -seeds 20000 -archive -imports -run 'TestSeeds$'`. Twenty seeds fail, all in this way.

**How it shows.** The witness says that the store was not restored from its archive, though the restore has ended.

**Likely cause.** In the three seeds that were looked at, the hearing had read the store's setting while that still lacked the restore's permission.
So it seems to have begun before the restore ended, and to have concluded after. The next hearing, a second later, should then vouch for the store.
That is not shown, since the checker ends the run at the refusal.

**Untried.** The checker could demand that no hearing which *began* after the restore refuses, and that the store then serves.

**Test.** `TestAStoreThatWasRestoredFromItsArchiveIsNeverRefused` in `internal/lab/sim` is expected to fail.
