# QK7: repeats of anchors, imports and creations

**Found by** the tester of the fixes to the API.

**How it showed.** A keyed repeat brought back a dropped anchor, or was refused though the call had been made.

**Cause.** Anchors had no receipt. An import was judged before its key was. A creation notes its key afterwards.

**Fix.** Anchors have a receipt; a commenter's follows in a second commit. An import's key goes before the check of what was taken back. On one server, a creation and its repeat take turns. Noting the key first was rejected: two callers could then both be told that they had made the book.

**Cost.** One more commit for a commenter's keyed anchors.

**Tests.** `TestARepeatIsAnsweredThoughItsChangeIsGone`.
