# KN111: a file's move was settled by halves

**Found by** a reading of the documents.

**How it showed.** A suggested import strikes a moved paragraph and inserts a copy. Mixed verdicts left it nowhere, or twice.

**Cause.** Nothing tied the two.

**Fix.** A whole paragraph that one author strikes and inserts at one time gets one verdict.

**Cost.** It is only part of the bug. The inserted half is still a copy, which offline edits do not reach. A moved sentence is not tied, nor is a
paragraph that was changed too.

**Test.** `web/test/crossed-moves.test.ts`.
