# XB2: a fallback's version has words that were erased on old disks (open)

**Found by** a tester of [UC3](UC3-a-version-had-words-erased-on-old-disks.md)'s fix, on real processes. That fix did not cause it.

**How it shows.** Ann deletes a passage, and the cluster comes back on old disks that still have it. The operator erases all versions, and the book is cut. Ann returns, and takes the fallback.
The passage leaves the text, but the version from before her fallback has it for 30 days.

**Cause.** UC3's fix goes by the ledger of an adopted state. A fallback's entries are ordinary edits, and do not say when their deletions were first made.

**Tried.** Leaving out a fallback's version if the log has begun a new branch since the erasure. The marked test still failed, as the fallback's large deletion has a version of its own.
Leaving out that too made it pass. But then a chapter that was deleted after an erasure had no version at all (`TestAFallbackAfterOldDisksKeepsItsVersionIfTheErasureWasEarlier`), and nothing can replace that.
In both histories the erasure is on the old branch, before the cut. A fallback's version is also the only remedy for [BR5](../../README.md#known-issues). So it was not kept, and the guide says to erase once more.

**Test.** `TestNoVersionHasErasedWordsThoughTheOldDisksWereCut`, in internal/backup, which is expected to fail.
