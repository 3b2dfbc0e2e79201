# QC1: a discard after a restore left a laptop's unsent edits out

**Found by** the tester of the operator's tools.

**How it showed.** The notice said that they belonged to another book, though there was none.

**Cause.** A discard is logged as an erasure, and the fallback took any erasure in another history for another book.

**Fix.** It asks `Ledger.SharesBook`.

**Cost.** None.

**Test.** `TestUnsentEditsSurviveADiscardAfterARestore`.
