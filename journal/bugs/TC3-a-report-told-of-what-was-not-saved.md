# TC3: the API told of a deletion that a crash then undid

**Found by** a tester of the core, on real processes.

**How it showed.** A GET beside a DELETE answered 404, and the node was killed just then. In 11 of 40 tries the manuscript was there after the restart.
Without a crash, a cut once got 409, "it recovers from a restore", in a cluster that had never been restored.

**Cause.** An owner answered calls after their commit, but with the ledger as it was by then, with all that had been ordered meanwhile.

**Fix.** The ledger is noted as the commit is put together. A cut that found no manuscript is tried again if that ledger has one.

**Tests.** `TestAReportTellsOnlyOfWhatIsSaved` and `TestACutIsNotRefusedForAManuscriptThatIsMadeJustAfterIt`, in internal/server.

**Cost.** None.

**Attacked.** On real processes. The first case passes, 40 of 40. Six names were made and deleted 1,100 times beside reads and cuts, while store nodes were killed and paused.
No answer was undone, and no cut got 409. With one store node of 1.0, ten cuts still did.
