# AP10: a stop dated edits by the next start

**Found by** the testers of the API, of the operator's tools, of the core and of the editor (also as OQ2, RN3 and ER30).

**How it showed.** An edit was saved five seconds before a stop of 70 s. It was dated 75 s late, and `--at` called a text without it exact.

**Cause.** Edits were dated by the write to their file. A stop writes none, so the next owner's clock dated them.

**Fix.** [A commit records its time](../dating-edits.md), and nothing else dates an edit.

**Cost.** Five bytes in each commit, and about 8 to 16 in each write to a file.

**Test.** `TestThePastKeepsItsLaw`; `TestEntriesThatAreOnlyInTheLogHaveTheTimesOfTheirCommits`.
