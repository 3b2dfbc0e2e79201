# AD3 (open): a laptop that catches up from old disks falls back

**How it shows.** Most of the store's disks are old. Ben's laptop, which is behind even those, returns before any laptop that can
show the loss. He is granted the newest cut of the old disks, and types on. Then Ann's state is adopted, which has dropped that cut.
Ben takes the fallback. Nothing that he typed is lost, but a paragraph is there twice, and his copy can hold words that Ann deleted.

**Cause.** Until Ann returns, the service holds the same bytes as after a plain restart, in which Ben must be served.

**Not fixed.** To be exact always, every restart would have to wait for every laptop. What is left to try is to hold new grants for a
few seconds after a start, as cuts are held. That would close the case in which Ann is online, which is the one that the audit met.
It was not built.

**Test.** `TestALaptopThatCatchesUpFromOldDisksDoesNotFallBack` in `internal/e2e`, marked as expected to fail.
