# KN114: typing stayed alone and struck

**Found by** a reading of the journal.

**How it showed.** Ben typed a word offline. Ann struck the sentence around it, and accepted that. His word stayed alone, struck out, for the next
Accept all to delete.

**Cause.** Typing keeps a suggestion from a verdict only if the typist has seen the suggestion.

**Fix.** The later of the two laptops writes that Keep, for the passage as far as its paragraph goes.

**Cost.** If the typist returns after the grace, the passage has no names left. His word then stands alone but is not struck, as after a plain
deletion. A laptop with unsent verdicts copies the book twice when a co-editor's typing arrives.

**Test.** `internal/replica/typed_in_test.go` and `web/test/crossed-moves.test.ts`.
