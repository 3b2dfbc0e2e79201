# FS2: a return waited for other books' cuts

**Found by** a load run of 100,000 manuscripts, and traced by the tester of that run.

**How it showed.** A returning laptop's edits stayed unsaved for 40 s, or at full size for over five minutes, while the partition cut other books.

**Cause.** A graft waited for its book's overdue cut, even if that was far back in the partition's line.

**Fix.** It waits only if that cut is first. The book keeps its place while a thaw or a graft is under way. Every other slot now goes to a cut that a laptop or `stet cut` waits for.

**Cost.** An overdue cut can wait for one more graft.

**Tests.** `TestAGraftWaitsForItsOwnOverdueCutButNotForThoseOfOthers`, `TestEveryOtherSlotIsForACutThatSomebodyWaitsFor`.
