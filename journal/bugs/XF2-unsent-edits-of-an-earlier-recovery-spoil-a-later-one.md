# XF2: unsent edits from before an ended recovery shut out a later loss's laptop (partly open)

**Found by** a tester of the fixes, on real processes.

**How it shows.** Ben types offline, and misses a restore's recovery. Later two disks are lost, with no cut in between. Ben returns first and is adopted, so Ann, who holds that loss's saved edits, merges by paragraphs.
One is there twice, with a word that a co-editor deleted. She is told, and nothing typed is lost.

**Cause.** UB1's fix adopts a state of an earlier branch if its laptop brings edits. Only one branch can be adopted.

**Why the fix stays.** Without it, Ben takes the fallback here and Ann in UB1, so the harm is of the same kind. In 272 random books, 234 were exact with it and 227 without.

**Tried.** Counting only saved edits. This test then passes, but UB1's case with unsent edits fails.

**Fix.** What tells Ben from UB1's laptop is that he has missed a whole recovery. So unsent edits do not count if the log has the end of one since the fork. Ann is then exact, and Ben, who is late, takes the fallback.

**Tests.** `TestUnsentEditsOfAnEarlierRecoveryDoNotSpoilALaterOne`. An end is logged only with the book's next entry, and the loss may take that too:
`TestUnsentEditsDoNotSpoilALaterRecoveryThoughTheEndOfTheirOwnIsLost` is expected to fail.

A second reader found that the first test's text is no better: Ben's fallback doubles the paragraph, with the deleted word. `TestUnsentEditsOfAnEarlierRecoveryDoubleNoParagraph` is expected to fail.
