# AD3 (open): a laptop that catches up from old disks falls back

**How it shows.** Most of the store's disks are old. Ben's laptop, which is behind even those, returns before any laptop that can
show the loss. He is granted the newest cut of the old disks, and types on. Then Ann's state is adopted, which has dropped that cut.
Ben takes the fallback. Nothing that he typed is lost, but a paragraph is there twice, and his copy can hold words that Ann deleted.

**Cause.** Until Ann returns, the service holds the same bytes as after a plain restart, in which Ben must be served.

**Fixed if Ann is online,** which is the case that the audit met. For its first 2 s as an owner, a server that has just started
makes writers wait as after a loss: until one is back that holds the newest cut, or all are (`holdsGrants`). A server whose first
partition comes by a failover, over 20 s after its start, does not. `TestJustAfterAStartALaptopThatIsBehindWaitsForTheOthers` shows it.

**Still open if she is not,** or takes longer to connect and to send her state. To be exact always, every restart would have to wait for
every laptop.

**Test.** `TestALaptopThatCatchesUpFromOldDisksDoesNotFallBack` in `internal/e2e`, marked as expected to fail.
