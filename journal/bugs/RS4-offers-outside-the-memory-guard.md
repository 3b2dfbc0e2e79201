# RS4: a laptop's state was loaded whatever the node's memory

**Found by** somebody whose role is not recorded. It is what the fix for BJ2 left.

**How it showed.** After a restore, a node with `--cut-memory-mib 1` loaded and adopted a state that needs four times that. At full size, several such
offers at once, or one on too small a machine, would end the node, and then the next owner.

**Cause.** Offers were bounded by their attested weight alone.

**Fix.** They take turns with cuts. One of which a single copy exceeds that memory waits, and the manuscript is reported as stuck. It is not turned down, so
it is adopted exactly once its owner has more memory.

The owner parks such an offer and frees its bytes. At first it stayed at the head of the queue, and held up all behind it.

**Tests.** `TestAnOfferThatDoesNotFitInMemoryWaitsAndIsReported` and `TestAnOfferThatDoesNotFitHoldsUpNoOther` in `client`, and
`TestHeavyOffersTakeTurnsWithCuts` in `internal/server`.

**Cost.** Heavy offers wait for each other. A parked one is sent again after each adoption. The estimate leaves out how marks overlap, which only
the attested weight bounds.
