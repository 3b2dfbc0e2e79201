# JB4: the heaviest load and a heavy cut could run together

**Found by** somebody whose role is not recorded. It is what the fix for BJ2 left.

**How it showed.** Cuts may take two thirds of a node's memory, and so could one load for the API. `stet serve` does both, and let them run at once.
A load was also charged two to four bytes for each byte of text, and takes about ten. Two exports at once of a text of 60 million characters, just after it
was typed, killed a server of 2 GB.

**Fix.** A load is charged for those copies. Loads that share their turns take at most half of what cuts may. One that needs more now takes the cuts' memory too. One budget for all
was not built, since an ordinary import would then hold up the cut that it waits for.

**Cost.** Such a load and the node's heavy cuts wait for each other.

**Tests.** `TestOnlyTheHeaviestLoadsKeepACutWaiting` in `internal/api`, and `TestTheLongestTextIsAnsweredOnASmallServer` (slow) in `internal/e2e`.

**Looked at with it.** `Ledger.Cost` undercharges edits to a book with many pins, up to eightfold. By reading, that cannot kill a node. It only paces a subject's
edits by the time that laptops spend on them. An owner applies no edit outside a cut or a load, whose memory is estimated from the stored text and log, undiscounted.

**Attacked.** By reading. An import that holds the cuts' memory and needs a cut waits until its time is up. The cut then runs, so that costs a retry.
