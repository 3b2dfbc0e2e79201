# ER20: Reject left a link that a suggestion made

**Found by** the tester of reviewing.

**How it showed.** Suggesting ".com " after a word made a link of it, which stayed.

**Cause.** The automatic link covered old letters, and formats are not tracked.

**Fix.** A suggested edit makes no link that would cover text which is not itself only suggested.

**Cost.** Such an address is not linked after Accept either.

**Test.** `web/test/suggested-moves.test.ts`.
