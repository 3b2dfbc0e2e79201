# EN1: 65 long comments froze a book for good

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** A book with 120,000 marks got 65 comments on all of it. After the next cut it refused even deletions.

**Cause.** Every mark under more than 64 others weighed 896 more, so the weight jumped past the limit for deletions.

**Fix.** Nothing is too full for a deletion or a removal. Overlap counts only once a character has 4,096 marks, and then an eighth.
A mark under 4,096 others takes about twice the memory of one under 64, which was always free. Counting an eighth from 64 on was tried
first: with laptops away, 70 comments still filled the book.

**Tests.** `TestACommenterCannotFreezeAManuscript` and `TestSixtyFiveCommentsDoNotFreezeABook` in `internal/api`.
