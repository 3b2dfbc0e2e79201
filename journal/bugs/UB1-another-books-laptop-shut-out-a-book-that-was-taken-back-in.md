# UB1: another book's laptop shuts out the laptops of a book that was taken back into a recovery

**Open.**

**Found by** a tester of the fixes for TO7 and TQ1, on real processes.

**How it shows.** In a recovery a book is deleted and made again, or its recovery is ended by name. Then two disks are lost. Ben edits the book, a laptop with lost edits of another book returns,
and then Ann does. Her saved edits take the fallback: the paragraph is there twice, with a word that Ben deleted. She is told, and nothing that was typed is lost. The build before those fixes was exact here.

**Cause.** The book has logged an id of its own. The other book is still on the cluster's id, so its laptop proves the loss, and the cluster gets a new one. The book's log is then two branches on from Ann's state, which `checkFork` refuses.

**Tried.** Letting `checkFork` accept a fork on the offered state's branch, whichever that is, makes the test pass. Nothing else was run with it. It was not kept: it changes which states are adopted
after any two recoveries, and there was no time to simulate or attack that. It is the place to start.

**Not tried.** Letting the book keep its own id when the cluster's changes.

**Why the fixes stay.** Without them `stet recovery` does not list such a book's laptops, its writers do not wait, and cuts go on. That ends in the same fallback, and misleads the operator too.

**Test.** `TestABookThatWasTakenBackInIsExactThoughAnotherBooksLaptopReturnsFirst`, in internal/backup, is expected to fail.
