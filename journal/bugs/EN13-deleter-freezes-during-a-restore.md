# EN13: the Go laptop that deleted a book froze while the book was restored

**Found by** the outside reviewer of 1.0's engine.

**Cause.** Undo was rebased over each remote edit, and each time copied the step that holds the whole deleted book.

**Fix.** Others' changes are gathered, and composed into one when undo is next needed, or after 16,384. The stack is not bounded by ops,
since that would forget just the step that is worth most.

**Test.** `TestTheLaptopThatDeletedABookFollowsItsRestore` in `internal/api`.
