# AP13: a deleted book's unsent words reached the next book's readers

**Found by** the tester of the HTTP API.

**How it showed.** Ann typed offline in a book that was then deleted. The guests of another book of that name read her sentence.

**Cause.** The fix of LS5 still added the words that a laptop had typed.

**Fix.** A laptop adds nothing to another book. It keeps its copy, and its notice says so. Text that was typed before any sync belongs to no book, and is still added.

**Cost.** If a book is deleted and imported again, unsent words have to be taken from the laptop's copy. A laptop of 1.4 still adds them.

**Test.** `TestNothingGoesIntoTheNextBookOfAName`.
