# YB1: a state with no edits, from before an ended recovery, shut out a later loss's laptop

**Found by** a tester of the fixes, on real processes. The fixes for UB1 and NB1 caused it together.

**How it showed.** Ben only opens a book after a backup, and misses the restore's recovery. Cyd types in nine sessions, and then two disks are lost. Ben returned first and was adopted,
so Ann, who held that loss's saved edit, merged by paragraphs. One was there twice, with a word that Cyd had deleted. She was told, and nothing typed was lost.

**Cause.** `mayAdoptEarlierBranch` held that a state brings edits unless the ledger proved that it had them all. It cannot prove that once it has forgotten the writer that the state knows Cyd by.

**Fix.** The ledger must prove that it lacks some (`LacksEditsOf`). That only adopts fewer states, and the others are merged.

**Test.** `TestAStateWithNoEditsDoesNotSpoilALaterRecoveryThoughAWriterIsForgotten`, in internal/backup. The tester's script is exact again.

**Cost.** Part of [UB1](UB1-another-books-laptop-shut-out-a-book-that-was-taken-back-in.md) is open again, as it was before its fix: where 128 laptops and imports have joined after the writer of the lost edits.

**Attacked.** On real processes, by a tester who did not write the fix. The first script and UB1's two cases are exact. So are four more, in which a co-editor had saved an edit after the backup, and brought it back in time or late. Nothing was found.
