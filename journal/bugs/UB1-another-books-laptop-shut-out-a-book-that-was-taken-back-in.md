# UB1: another book's laptop shuts out the laptops of a book that was taken back into a recovery

**Found by** a tester of the fixes for TO7 and TQ1, on real processes.

**How it showed.** In a recovery a book is deleted and made again, or its recovery is ended by name. Then two disks are lost. Ben edits the book, a laptop with lost edits of another book returns,
and then Ann does. Her saved edits take the fallback: the paragraph is there twice, with a word that Ben deleted. She is told, and nothing that was typed is lost. The build before those fixes was exact here.

**Cause.** The book has logged an id of its own. The other book is still on the cluster's id, so its laptop proves the loss, and the cluster gets a new one. The book's log is then two branches on from Ann's state, which `checkFork` refuses.

**Fix.** `checkFork` accepts a fork on an earlier branch, if the laptop brings edits, saved or unsent, and its state has no deletion of the book.

An adoption under the book's own id counts as such a fork for a state that has grown from the adopted one. Without that, the test failed once in ten runs.

**Tried first:** accepting every such fork. An attack broke that in two ways. A state with no edits, left over from an earlier restore, was adopted, and shut out the laptop that held the new loss.
And a deletion that a restore had undone came back in a later recovery, and took the book.

**Tests.** `TestABookThatWasTakenBackInIsExactThoughAnotherBooksLaptopReturnsFirst`, and for the two attacks `TestAStateOfAnEarlierRecoveryDoesNotSpoilALaterOne`, in internal/backup.
The tester's two cases on real processes are exact again.

**Cost.** If both branches have lost edits, only one can be adopted. That was always the later one, and is now the one whose laptop returns first.

**Attacked.** On real processes, 17 random stories of restores and losses, with 16 books each, were played on this build and the one before. No typed word was lost, no laptop hung, and seven more books were exact.
But the cost is wider than it says above (XF2). One unsent edit from before a restore whose recovery has ended is enough to shut out the laptop that holds a later loss's saved edits. The build before was exact there.

**What is left.** Since [YB1](YB1-a-state-with-no-edits-spoiled-a-later-recovery.md)'s fix, the ledger must prove that it lacks the saved edits. It does not if 128 laptops and imports have joined after their writer,
since it may then have forgotten rows. Adopting in doubt, as at first, is exact here, but caused YB1. The test's case "after a crowd" is expected to fail.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
