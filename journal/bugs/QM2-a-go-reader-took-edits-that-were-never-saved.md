# QM2: a Go laptop that had only read took edits that its token ruled out

**Found by** the tester of upgrades and the operator's tools. It was never released.

**How it showed.** A book was read with `ReadOnly`, and opened offline without it. With a token to comment or suggest, typed words were accepted and later taken out. With one to read, the laptop never caught up again.

**Cause.** The fix for [X17](X17-a-reader-could-not-edit-offline.md) took edits unless the host called `DoubtWriting`. Go's client never calls that.

**Fix.** A manuscript doubts by default, so Go refuses with `ErrNotSynced`, as 1.2 did. The tester's case and its control pass.

**Cost.** X17 is open again in Go; `TestAFormerReaderWhoMayWriteTypesOffline` shows it.

**Test.** `TestAFormerReaderTakesNoEditThatItsTokenRulesOut`.
