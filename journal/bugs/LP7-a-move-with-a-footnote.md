# LP7: a move with a footnote was a copy

**Found by** the tester of the editor and its binding.

**How it showed.** Accepting the move of a paragraph and its note lost a co-editor's words.

**Cause.** The pasted note got a new id, since the struck one still had the old. So the two halves did not read alike.

**Fix.** A note that the writer has struck no longer holds its id.

**Cost.** None is known.

**Test.** Law 4 in `web/test/laws.test.ts`, on the mixed book.
