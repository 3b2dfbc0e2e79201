# KN112: a suggested paste with other formats was a copy

**Found by** a reading of the documents.

**How it showed.** Words that were cut with Suggest on and pasted as plain text left co-editors' corrections behind.

**Cause.** The halves were paired only if their formats were equal too.

**Fix.** A cut is paired by its letters and inline nodes.

**Cost.** The moved words do not take the formats of their new place. And a verdict in Word still settles the halves apart.

**Test.** `web/test/crossed-moves.test.ts`.
