# LP18: a kept reference lost its note

**Found by** the tester of the editor and its binding.

**How it showed.** A sentence's deletion was rejected, and Accept all then deleted its note.

**Cause.** The reference and the note were two suggestions.

**Fix.** They get one verdict. And Accept never drops the last note of a reference that stays.

**Cost.** None is known.

**Test.** `web/test/footnote-edits.test.ts`.
