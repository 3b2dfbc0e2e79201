# X16: a paste that could never fit held up all later edits, even once it was deleted

**Found by** the reader who listed the promises.

**How it showed.** After a paste of 100 MiB and its deletion, the book never synced on that laptop again.

**Cause.** Edits are logged in order, and those before a deletion have room only up to 96 MiB.

**Fix.** A laptop whose unsent text cannot fit in that, and which has itself deleted most of it, takes the fallback. That makes only the net change, with its deletions first. Under Node, on a busy machine, all was saved two minutes after the deletion.

**Cost.** Those edits merge by paragraphs, and the user is told.

**Test.** `TestAPasteThatCanNeverFitHoldsNothingUpOnceItIsDeleted`, which is slow.

**What is left.** Text that the writer keeps waits, with an error in the status, and so does all behind it. Setting it aside would take acknowledged words out of a book that may yet get room.
