# KN111: a file's move was settled by halves

**Found by** a reading of the documents.

**How it showed.** A suggested import strikes a moved paragraph and inserts a copy. Mixed verdicts left it nowhere, or twice.

**Cause.** Nothing tied the two.

**Fix.** A whole paragraph that one author strikes and inserts at one time gets one verdict.

**Cost.** It is only part of the bug. The inserted half is still a copy, which offline edits do not reach. A moved sentence is not tied, nor is a
paragraph that was changed too.

**Test.** `web/test/crossed-moves.test.ts`.

**Offline edits.** If the token may write, both halves now get a move's id, and change places, so the inserted one has the original characters. They are shifted and not moved, so nothing that
a co-editor has deleted comes back. It costs two slots for each paragraph. A token that may only suggest still moves no character, since its safety rests on that.
The tests are `TestAnOfflineEditFollowsASuggestedImportsMove` and the last four of `web/test/suggested-imports.test.ts`.
