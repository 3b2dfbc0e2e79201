# GR5: a commenter made a manuscript by opening its name

**Found by** the tester of access and erasure.

**How it showed.** A token with `comment` on `drafts/*` opened a mistyped name. The book then existed, and a writer's create got 409.

**Cause.** A commenter takes a pin as a writer does, and the first entry in a log makes its manuscript.

**Fix.** The partition denies a commenter's ask for a pin in an empty log (`internal/partition/rights.go`). The laptop keeps what it has,
and asks again after 2 s. In a recovery it is told to wait instead, since a writer may yet bring the book back.

**Cost.** A commenter who comes before the first writer is refused, and no longer sees an empty page.

**Test.** `TestACommenterMakesNoBookButJoinsItOnceItIsMade`.
