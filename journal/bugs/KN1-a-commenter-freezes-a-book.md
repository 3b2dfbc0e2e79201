# KN1 (also AC6): a commenter could freeze a book

**Found by** the outside reviewer who checked 1.0's own notes against the code.

**How it showed.** A token that may only comment laid 40,000 comments over a text. The book was then full, and refused the writers'
edits, even the removal of a comment. Only discarding saved text got it going.

**Cause.** Commenters could use all of the weight, overlap counted only from the next cut, and removals counted as growth.

**Fix.** [Commenters stop](../../internal/owner/room.go) at seven eighths of the limit, or once a character has over 512 marks. Between two cuts they
may make 3,072 edits, 1,024 for each subject, so they cannot reach the depth of 4,096 at which overlap counts against writers.
Removals by writers always pass. `stet uncomment` takes off comments that have no thread, which no editor lists.

**Cost.** An honest commenter with a long backlog waits for a cut after each 1,024 edits. A hostile one can stop the other commenters
until an admin clears up.

**Tests.** `TestACommenterCannotStopTheWriters` and `TestAfterTheWorstCommenterWritersSaveAndAnAdminClearsUp` in `internal/api`;
`TestACommenterCannotStopTheWritersForGood` in `internal/e2e`.

**Attacked.** A commenter filled a book to 56 MiB with 177,000 comments that overlap too little to count. Writers saved, the book was exported, and
four requests cleared it: `TestAfterACommenterHasFilledABookWritersSaveAndAnAdminClearsUp` (slow). Reading the limits found
[BJ4](BJ4-two-windows-of-comments.md) and [BJ5](BJ5-a-returning-commenter-waits.md).
