# KN11: a heading that one person dropped and another kept came back as a paragraph

**Found by** 1.0's developers, whose notes admitted it. The outside review of 1.0 showed it with a test.

**How it showed.** The words were back, without their style.

**Cause.** The verdict gave the emptied block the next one's style, which no keep undid.

**Fix.** The verdict hides the emptied block's marker with its text, and keeps the next one's. A keep spoils that fingerprint, and both show as they were.

**Test.** "a heading whose deletion one person accepts and another rejects is still a heading" in `web/test/apart.test.ts`.
