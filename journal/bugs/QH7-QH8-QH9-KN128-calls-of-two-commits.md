# QH7, QH8, QH9, KN128: calls of two commits were crossed or broken off

**Found by** the tester of the core, and a reading of the documents.

**How it showed.** The repeat of a new thread got 409 and left a highlight. `uncomment` took the highlight of a thread that was being started. A refused copy left its remarks in another's book. The repeat of a copy was refused if a remark had changed.

**Cause.** Each commits to a book and to its comments, and the second step took no notice of what had happened since the first.

**Fix.** A repeat uses the mark that is there. A start that finds an import made or under way commits once more, on the topic that `uncomment` has, and marks again if need be. A refused copy takes its remarks back. A repeated one replaces them, if nobody else has written there.

That left the remarks for good if the server died before it took them back. So the order was then turned round: the text takes the name, and the comments follow, as in a Word import.
Taking back and replacing both went. The price is that a broken copy can have its text and lack its comments, until it is repeated.

**Cost.** A new thread asks for the book's ledger once more.

**Tests.** `internal/api/crossed_calls_test.go` and `TestARepeatedCopyBringsBackNoRemarkThatIsGone`.
