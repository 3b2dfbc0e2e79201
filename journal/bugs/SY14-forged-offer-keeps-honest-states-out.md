# SY14: a forged offer kept honest states out

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A state under an invented branch was adopted, and every further one was refused. With an invented deletion too,
laptops dropped saved text in silence.

**Cause.** The branch and the count of deletions were not attested, and a laptop that saw a deletion kept no copy.

**Fix.** The whole ledger is attested; see SY1. Under a MAC of 1.0, the state must be on the backup's branch. A laptop keeps a
copy whenever it takes a log that lacks what it has read, even after a deletion.

Under a MAC of 1.0 the pins' ids are still the laptop's word, so a forger can make further states fall back. That ends with the
first backup after the upgrade.

**Tests.** `TestAForgedStateKeepsNoFurtherStateOut`, `TestAForgedLedgerDoesNoHarmUnderAnOldMAC`.

**Cost.** An honest state with a MAC of 1.0, from a log that had itself been restored since the backup, is not adopted.
