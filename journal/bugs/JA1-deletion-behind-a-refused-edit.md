# JA1 (open): a deletion waits behind its own laptop's refused insertion

**How it shows.** Ann is over `--limit-stored-mib`. She types a letter, and then deletes a paragraph. Both wait until her quota has filled
a little. Nothing is lost. In a full manuscript the insertion passes as a late edit after the next cut, up to 96 MiB; beyond that
another laptop must delete something.

**Cause.** A laptop's stream is logged in order, and its ticks may have no gap.

**Not fixed.** The laptop would have to make its unsent edits again, deletions first. A push from an earlier connection may still be on its
way, and would then fork the stream and force a fallback, which is worse than the wait. Letting through whatever is followed by a deletion
would end the quota, since the owner cannot tell whether a deletion deletes anything. Neither was built.

**Test.** `TestADeletionIsSavedThoughAnInsertionBeforeItMustWait` in `client`, marked as expected to fail.

**Looked at again.** Starting a new writer would fence the push that may be on its way. But if that push wins, the laptop must go back to its first
order, so it would have to keep both outboxes on its disk. A small overdraft would pass the test, and only move the point at which it waits.
