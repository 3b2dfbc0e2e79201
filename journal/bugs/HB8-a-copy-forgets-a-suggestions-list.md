# HB8 (open): in a copy of a manuscript, rejecting a suggestion can split a list

**How it shows.** A suggestion takes an item out of a list. The book is exported as HTML or ProseMirror's JSON, and imported as another
manuscript. Rejecting the suggestion there makes the item a list of its own, so the numbers start again. A pasted quotation can stay one.
No word is lost. A Delta is exact, and so is an import into the same manuscript.

**Cause.** [ED12](ED12-reject-all-and-blocks.md)'s note names containers by their ids. Those files have no ids, so the import makes new ones.

**Not tried.** The files could give the ids of the containers that a note names.

**Test.** `TestASuggestedChangeOfStyleStillNamesItsListInACopy`, in internal/convert, marked as expected to fail.
