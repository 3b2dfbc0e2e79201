# RC2: no manuscript could be cut after an adoption

**Found by** a run of the audit, on real processes.

**How it showed.** In the audit's restores, the cluster never became healthy again: "its cut fails: the log contradicts itself".
It came with this release's guard on a cut's memory, and was never in 1.0.

**Cause.** The estimate treated an adopted snapshot as an archive that ends at index 0.

**Fix.** It takes the size of the adopted text directly.

**Test.** `TestTheMemoryOfACutCanBeEstimatedAfterAnAdoption`.
