# RG2: a book that was deleted during a backup was restored without its comments

**Found** by the tester of the operator's tools. Release 1.2 has it too.

**How it showed.** Of 48 books that were deleted while a backup ran, 10 were restored with their text and no threads. Those also refused new threads.

**Cause.** The backup read a book and its comments apart, and a deletion could come between.

**Fix.** The two are copied as one. If they have had different deletions they are read again, until they agree or two reads in a row find the same. If the comments alone are deleted, it waits up to two seconds for
the deletion to finish. One that was broken off is backed up as it is. Reading the comments first would only have turned the race around.

**Cost.** A book that has had a discard, or whose comments were deleted on purpose, is read up to four times, or twenty-two.

**Test.** `TestABookThatIsDeletedDuringABackupIsNotPartedFromItsComments`. Five earlier tries did not show the bug. They deleted the book just after its text was read, and the backup's check of its versions then started it again.
The deletion has to come after the book has been written.
