# BK1: one manuscript with a huge ledger kept a whole backup from being restored

**Found by** somebody attacking the fix for LD7.

**How it showed.** By attacking [LD7](LD7-a-ledger-larger-than-a-record.md). If such a manuscript had deleted text, the restore failed at its last step, each time,
with "a record is over the limit". No server starts on such stores. The backup's own check had passed.

**Cause.** A restore notes the ledgers that are due for a cut in their partition's log, and wrote each batch as one record.

**Fix.** It splits them as an owner's commit does, with the same code.

**Test.** `TestARestoreTakesALedgerThatIsLargerThanARecord`, in internal/server.

**Cost.** None.

**Attacked.** By reading: a restore that is broken off between two records, and repeated, writes the same ones. Nothing came of it.
