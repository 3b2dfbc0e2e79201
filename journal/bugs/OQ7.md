# OQ7: an old disk erased a living book

**Found by** the tester of the operator's tools.

**How it showed.** A machine went back to a snapshot from a book's time in the trash, after the book's date. The book was erased at the start, 0.1 s before a laptop showed the untrash.

**Cause.** The owner believed a stored date, though the store might have gone back in time.

**Fix.** It erases only on [a date that it has seen come](../the-trash.md#which-dates-are-believed). Any other becomes 14 days from now.

**Cost.** A book whose date passes while the whole store is stopped stays 14 more days.

**Test.** `TestTheTrashKeepsItsLaw`; `TestALaptopBringsABookAndItsCommentsOutOfTheTrash`; `TestAFailoverChangesNoDateInTheTrash`.
