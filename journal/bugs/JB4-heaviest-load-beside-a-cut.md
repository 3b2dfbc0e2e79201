# JB4: the heaviest load and a heavy cut could run together

**How it showed.** Cuts may take two thirds of a node's memory, and so could one load for the API. `stet serve` does both, and let them run at once.
That is shown with small books and a small `--cut-memory-mib`; no real node was made to die of it.

**Fix.** Loads that share their turns take at most half of what cuts may. One that needs more now takes the cuts' memory too. One budget for all
was not built, since an ordinary import would then hold up the cut that it waits for.

**Cost.** Such a load and the node's heavy cuts wait for each other.

**Test.** `TestOnlyTheHeaviestLoadsKeepACutWaiting` in `internal/api`.

**Looked at with it.** `Ledger.Cost` undercharges edits to a book with many pins, up to eightfold. By reading, that cannot kill a node. It only paces a subject's
edits by the time that laptops spend on them. An owner applies no edit outside a cut or a load, whose memory is estimated from the stored text and log, undiscounted.
