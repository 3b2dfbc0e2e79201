# TR1: a laptop dropped the only copy of a book whose name was used again

**How it showed.** An operator deleted a book by mistake, and imported last night's text under its name. Ann's laptop had today's saved work, and took the new book with no notice and no copy.

**Cause.** A laptop kept a copy only if it had unsent edits, or the log lacked entries that it had read. A deletion is neither: the log has it all, and has erased it.

**Fix.** A laptop that takes another book under the name keeps a copy of the last, and gives a `fallback` notice. A reader's does too, since it may be the only one left.

**Cost.** Deleting a book no longer clears it from a laptop when the name is used again. It never did while the name stayed unused.
A discard keeps no such copy: it is for a text that is too heavy to read, and the book is still the same.

**Test.** `TestALaptopKeepsACopyOfABookWhoseNameIsUsedAgain`.
