# RH2: an unheard edit of an inline node came back

**Found by** the tester of the fixes. It is older than 6622602e. Release 1.2 was not tried.

**How it shows.** Ann changes an inline node's `$content`, which has `$ids`, from "A" to "AB". That is saved, but her connection drops before she hears so. Bob's program sees it, and writes "A" back.
A cut comes, Ann returns, and it reads "AB". It is right if she hears first, or if the values have no `$ids`.

**Cause,** by reading. `internal/replica/inline.go` merges her saved value with his, whose ids do not say that he has seen "B".
In a story in Go with six cuts, the tester found the result right before 6622602e and wrong after it. On the real system both were wrong.

**Fix.** She merges only the values that are in the log before one of her own. A later one is its writer's to merge, if that had not seen hers, as with every other mend.

**Test.** `TestAnInlineNodeKeepsAnEarlierValueThatReplacedAnUnheardEdit`.
