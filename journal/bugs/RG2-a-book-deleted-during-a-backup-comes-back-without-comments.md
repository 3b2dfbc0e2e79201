# RG2: a book that is deleted during a backup is restored without its comments (open)

**Found** by the tester of the operator's tools. Release 1.2 has it too.

**How it shows.** Of 48 books that were deleted while a backup ran, 10 were restored with their text and no threads. Those also refuse new threads until `stet create NAME/comments`.

**Cause,** by reading. The backup reads a book and its comments apart, and a deletion can come between.

**No fix has been built.** Reading the comments first would only narrow it, since a deletion takes two steps. The two should be copied as one, and read again if the comments' `deleting` note names that book.

**Test.** The case in `testdata/cases`, which is run by hand. Three attempts to force the race in one process, by holding the read of the comments, did not show it.
