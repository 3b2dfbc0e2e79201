# FI28: a paragraph that both sides had moved was doubled

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** It was in both new places. Likewise a paragraph that one side had deleted came back if the other had moved it.

**Cause.** The shared deletion counted once, and the insertions did not touch.

**Fix.** It is a conflict if both delete a passage, and either inserts it where the other does not.

**Test.** `TestAParagraphThatBothHaveMovedIsNotDoubled`, `TestAMoveConflictsWithADeletion`.

**Cost.** More merges are refused.

**Attacked.** With `with_version` it was still doubled: [BI11](BI11-a-paragraph-moved-by-two-files.md).
