# QO2: after a restore, a commenter was refused once for each of other people's lost highlights

**Found by** a tester of [the desks](../desks.md).

**Cause.** A commenter's fallback makes every lost highlight again, since only [the owner](../reviewing-commenters.md) knows whose they are.
A refusal named one edit, so the laptop dropped one highlight each time, and backed off.

**Fix, of a part.** A refusal names all the forbidden edits of its push. With 20 such threads, the commenter's own are saved in 0.2 s, not 35, after one refusal.

**Cost.** The refusal has a byte for each later edit of the push.

**Test.** `TestOneRefusalTakesBackAllOfOtherPeoplesHighlights`.

**Still open.** The other highlights wait for their author, or for a writer who has edited since. Letting them through during a recovery was considered and not built:
any commenter could then place other people's highlights for 14 days. The case is in `testdata/cases`.
