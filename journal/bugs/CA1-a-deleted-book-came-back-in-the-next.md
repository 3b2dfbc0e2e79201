# CA1: a deleted book came back, in the next one of its name

**Found by** somebody attacking an attempted fix for HV5.

**How it showed.** Ann writes in a restored book, and goes offline. The same backup is restored again, the book is deleted, and its name is given to another.
Any later backup is restored. When Ann's laptop returned, all of the deleted book was added to the new one, for that one's readers. If the name was
unused, the book was made again.

**Cause.** The attempt at [HV5](HV5-a-deletion-in-a-backup-takes-later-words.md) took a deletion for the earlier unless its log knew the laptop's branch to be lost.
A cluster knows nothing of the branches that its backup lacks.

**Fix.** That attempt was undone. A deletion that the restored backup has holds.

**Tests.** `TestADeletionHoldsForALogThatItsClusterNeverKnew`, in client, with `TestADeletionInABackupHoldsIfNobodyHasWrittenSince` and
`TestADeletionInABackupHoldsForALogThatWasLostBeforeIt`.

**Cost.** HV5 is open again.
