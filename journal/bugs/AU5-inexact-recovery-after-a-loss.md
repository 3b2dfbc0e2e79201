# AU5: the recovery after two lost disks refused the laptops

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** They fell back and doubled the text, though they held every saved edit.

**Cause.** The survivor's log could end with entries that were never committed, from which no laptop descends. And a new writer could
write under a cut that the lost log had dropped.

**Fix.** A state that forks from the log's end is adopted, and that end is logged again by the laptops' counts (`checkFork`). Grants
wait until a laptop is back that holds the newest cut, or a state is adopted, or all the listed laptops are back (`waitsForLaptops`).
One such laptop is enough: it never released that cut, so every further state keeps it. Imports and laptops that never edited are not
waited for.

With `--trust-disk`, the two other nodes could go on before the trusted one had begun the recovery. A node that suspects a loss now
gives no reports for the partitions' groups until it has.

**Test.** The two AU5 tests in `internal/e2e/lost_disks_test.go`, `TestWritersWaitAfterALoss`.

**Cost and limits.** Edits can wait until a laptop returns, or the operator ends the manuscript's recovery. A fork is not adopted if
the survivor has compacted beyond it.

**A later mend.** In one run under load the survivor's uncommitted end held a cut, which the new owner compacted before any laptop's
state came. A cut that is not yet compacted now stays so during a recovery after a loss. See [AD2](AD2-an-uncommitted-cut-kept-every-state-out.md).

**Attacked.** A short lost log was still refused: [BO1](BO1-a-short-lost-log-was-refused.md). By reading, the wait cannot outlast the recovery.
Who has been back is forgotten at a failover, so it can last until then if the laptops are never online under one owner.
