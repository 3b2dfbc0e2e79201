# HP9, CN6, CN16, RK3: calls on threads were half made, or crossed

**Found by** the tester of a publisher's backend, the tester of the connectors and the tester of the riskiest code.

**How it showed.** A deleted thread came back with one reply, and two with one id became one. A refused call left a highlight, or took the remarks. A new thread revived the comments of a book that was being deleted.

**Cause.** A call checks, and then commits to two logs on no condition.

**Fix.** Calls on one thread take turns on a server. Each also looks again once it is saved, and withdraws a line that has crossed another server's call. Limits are met before the first commit, and a refused remark's highlight comes off. JavaScript marks under a provisional id until the given one is accepted. A start heeds a deletion's note, as an import does.

Conditional commits were rejected: they need a writer's token and a receipt, so commenters would lose their limits and push imports' receipts out. A server that dies between its commit and its second look still leaves the crossed line.

**Cost.** Deleting a thread over HTTP reads the book and its comments once more each.

**Tests.** `internal/api/thread_races_test.go`, `TestANoteThatHasCrossedAnotherCallIsFoundOut` and `web/test/threads.test.ts`.
