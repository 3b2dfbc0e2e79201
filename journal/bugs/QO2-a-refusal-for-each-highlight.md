# QO2: after a restore, a commenter was refused once for each of other people's lost highlights

**Found by** a tester of [the desks](../desks.md).

**Cause.** A commenter's fallback makes every lost highlight again, since only [the owner](../reviewing-commenters.md) knows whose they are.
A refusal named one edit, so the laptop dropped one highlight each time, and backed off.

**Fix, of a part.** A refusal names all the forbidden edits of its push. With 20 such threads, the commenter's own are saved in 0.2 s, not 35, after one refusal.

**Cost.** The refusal has a byte for each later edit of the push.

**Test.** `TestOneRefusalTakesBackAllOfOtherPeoplesHighlights`.

**The rest.** The other highlights still waited for their author. Letting all through in a recovery would let any commenter move them for 14 days. So the owner then reads the book too,
and allows a highlight for a thread that has none, [on the words that it quotes](X26-a-commenter-offers-other-words.md#highlights). That costs a reading of the book, charged to the commenter, for a push that would have been refused.
Nothing attests what a commenter has read, so after the recovery such highlights are refused as before.
`TestAGuestBringsBackOthersLostHighlightsAndMovesNone`.
