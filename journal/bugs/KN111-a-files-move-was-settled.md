# KN111: a file's move was settled by halves

**Found by** a reading of the documents.

**How it showed.** A suggested import strikes a moved paragraph and inserts a copy. Mixed verdicts left it nowhere, or twice.

**Cause.** Nothing tied the two.

**Fix.** A whole paragraph that one author strikes and inserts at one time gets one verdict.

**Cost.** It is only part of the bug. The inserted half is still a copy, which offline edits do not reach. A moved sentence is not tied, nor is a
paragraph that was changed too.

**Test.** `web/test/crossed-moves.test.ts`.

**An attempt at the rest, undone (QU2, QU3).** If the token could write, both halves got a move's id and changed places, so that the inserted one had the original characters. An offline correction then followed,
under either verdict. But a tester found more that was worse. After Reject all, a word typed at the paragraph's start was at its end, and an offline deletion of the paragraph was undone. Restoring the version
from before deleted the originals, with their anchors. A real fix must move the marker too, record the suggestion on its slot, and teach restores to take such a move back.
`TestAnOfflineEditFollowsASuggestedImportsMove` is expected to fail.
