# KN114: typing stayed alone and struck

**Found by** a reading of the journal.

**How it showed.** Ben typed a word offline. Ann struck the sentence around it, and accepted that. His word stayed alone, struck out, for the next
Accept all to delete.

**Cause.** Typing keeps a suggestion from a verdict only if the typist has seen the suggestion.

**Fix.** The later of the two laptops writes that Keep, for the passage as far as its paragraph goes.

If the typist returns after the grace, the newest cut has no names for the passage. But his own pin has, until he confirms. So his laptop writes the Keep on a copy of the text
as it was before the merge, and queues it before the confirmation, like any late edit. No clock decides that.

**Cost.** A laptop with unsent typing copies the book once when an answer brings a cut. One with unsent verdicts copies the book twice when a co-editor's typing arrives.

**Tests.** `TestLateTypingKeepsAPassageThatHasClosed`, `internal/replica/typed_in_test.go` and `web/test/crossed-moves.test.ts`.
