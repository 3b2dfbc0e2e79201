# UD1: a promoted reader cannot write the first words (open)

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it shows.** The access hook says `read` for a manuscript without text, such as a book's comments, and then allows more. The JavaScript client stays read-only. Nothing is lost.

**Cause.** `askToWriteAgain` (web/internal/engine/access.go) never asks for a blank manuscript, because that takes edits without a grant.

**What was tried.** No fix. Dropping the condition would let a true reader type words that can never be saved. A fix must ask, and refuse edits until
the answer comes. That is a new state, and it was found too late for anybody to attack one.

**Test.** Marked UD1, in web/test/promotion.test.ts.
