# KN14: absent laptops made the typical manuscript "full"

**Found by** the outside reviewer who checked 1.0's own notes against the code.

**How it showed.** With two laptops away, a book of 600,000 characters and 250,000 marks refused every edit once 1.6 times its
text had been retyped. The two were refused too when they came back, so their pins never went.

**Cause.** The limit of 64 MiB counted what was kept for pins, and also the window's estimate, which only a cut corrects.

**Fix.** [A Seal logs](../../internal/manuscriptlog/weight.go) the larger of what the text would weigh without pins, and an eighth of its real
weight. [Only that measured weight refuses an edit](../../internal/owner/room.go); the estimate makes it wait for a cut, which the owner asks for.
Late edits have half as much room again, and deletions and removals have no limit. No format or message changed.

The owner cannot tell thirty honest pins from a hostile writer's. A bound for each subject was considered and not built: one pin is
enough for a writer who types and deletes under it, and everybody on one shared link is one subject. So honest books win, and
a cut that does not fit in memory waits and is reported. The snapshot's counts give the usual need. How marks
overlap cannot be told beforehand, so a cut that might not fit is first tried with a ceiling on its formats.

A limit on removals (256 MiB) was tried and dropped: a hostile writer could reach it, and then nobody could clear up. Beyond 128 MiB
each cut lets only 1 MiB of them through.

**Cost.** A manuscript can really weigh 768 MiB. `Ledger.Cost` goes by the logged weight, so it undercharges such a book. A refused
edit becomes a late one at the next cut, so a book that really shows 64 MiB creeps on to 96.

**Tests.** `TestTwoAbsentLaptopsDoNotFillATypicalManuscript` and `TestACutThatDoesNotFitInMemoryWaitsAndIsReported` in `internal/api`,
`TestAFullManuscriptTakesLateEditsAndRemovalsOfMarks` in `internal/replica`, and `make story`, whose figures are in [the results](../results/release-1.3.md#size).

**Attacked.** Through the API, which loaded heavy books outside the guard: see [BJ2](BJ2-the-api-loads-a-heavy-book.md).
