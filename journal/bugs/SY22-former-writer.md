# SY22: a Go laptop whose token fell to read could never read again

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** It was refused for ever, and took edits that could not be saved.

**Cause.** It asked to write for as long as it held a pin.

**Fix.** A manuscript that is opened read-only, has nothing unsent and is told Denied becomes a reader. This is in `replica`,
for every host.

**Test.** `TestAFormerWriterCanStillRead` in `client`.
