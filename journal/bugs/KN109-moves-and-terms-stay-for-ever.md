# CP4, KN109: moves and terms stayed for ever (in part open)

**Found by** a developer, and again by the tester of compaction.

**How it showed.** 6,000 moves of paragraphs took a book from 5.4 kB to 25 kB, in a straight line.

**Cause.** No slot was ever dropped, nor any of a move's marks.

**Fix.** [Writers drop spent moves](../dropping-moves.md), those of mends included, and [also while pins are cold](../dropping-moves.md#while-pins-are-cold). That book now has 14 kB halfway and 15 kB at the end, with its last 1,700 moves still in it.

**Cost.** A writer's moves before the last 200 are undone by position.

**Tests.** `text/move_drop_test.go`; in `client`, `TestEveryMoveIsUndoneAndRedoneThoughSpentOnesAreDropped` and `TestABookOfSteadyLengthLevelsOff`, whose full size is `-steady-actions 100000`.
That has 1,000 backups and 100 takeovers. It stored 31,144 bytes after a tenth, and 31,896 at the end. Most of those are the ledger, which by then has its 1,000 receipts.

## Terms

A takeover still adds about ten bytes. **A failed attempt** kept the last 16 terms and those of the pins ([the patch](../../experiments/forgetting/terms.patch)).
`TestALogContainsItsForkIfAndOnlyIfItHasItsEdits` failed at seed 31: the log could no longer tell that it had a fork's edits. That guess was behind
[five earlier bugs](../histories-have-ids.md). Retired laptops, readers, versions, bases and links all hold positions, and the ledger names none of them.
To judge any position it needs the end of every term.

`TestTakeoversLeaveNothingInTheLedger` is expected to fail.
