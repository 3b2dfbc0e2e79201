# KN9: a manuscript that was cut often slowed every backup, and went unpinned (also FI21)

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** A writer pasted and deleted over and over. The backup listed the cluster 50 times, and held no pin on that
manuscript.

**Cause.** Between a pin and its read came all other pins and a listing of the store, and nothing held cuts back.

**Fix.** After two passes, each manuscript that is left is pinned and read by itself, while its owner puts off its own cuts. The
backup ends that hold, or it lapses after 30 s. Cuts that an operator asks for are not held.

**Test.** `TestABusyManuscriptIsBackedUpWithItsPin`, `TestABackupPinsAManuscriptThatIsCutOftenWithinAFewPasses` and
`TestCutsGoOnIfABackupDiesWhileItHoldsThem`, in internal/backup.

**Cost.** A busy manuscript's cut can be up to 30 s late.
