# CB3: a laptop whose pin had expired waited for an owner with more memory

**Found by** somebody attacking the fix for BD2.

**How it showed.** Nothing was ever lost. A laptop came back after the ledger had forgotten it, and never synced: its state was too large for `--cut-memory-mib`.

**Cause.** Since [BD2](BD2-a-server-that-reaches-only-reinstalled-founders.md)'s fix such a laptop offers its state, to learn whose its MAC is. The owner
loaded the whole text, or parked the offer as in [RS4](RS4-offers-outside-the-memory-guard.md), though it can neither adopt nor merge it.

**Fix.** It checks the MAC of such an offer, and loads nothing.

**Test.** `TestLaptopsThatWereOnlyAwayDoNotFallBack`, in client. It also has a reader, and a writer with a pin, who must get no notice.
