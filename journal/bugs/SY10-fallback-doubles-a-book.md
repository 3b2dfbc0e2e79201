# SY10: one word in a fallback brought back or doubled a book

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** One changed word added 999 paragraphs.

**Cause.** A conflict added the laptop's whole side, touched or not.

**Fix.** See SY7. Only paragraphs that the laptop made are added.

**Tests.** `TestTheFallbackAddsOnlyParagraphsThatTheLaptopChanged`.

**Cost.** None.
