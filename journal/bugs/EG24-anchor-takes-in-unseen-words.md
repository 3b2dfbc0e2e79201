# EG24. An anchor reports words that it was never made on

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann, offline, rewrites "red fox" as "cat", or types "old " between the two. Ben anchors "red fox". Ann returns. The result: `edited`, with the range "cat", or "red old fox".

**Cause,** in release 1.2. An anchor is a mark on a range. `leaveAnchors` in text/anchors.go takes it off new text only if the typist has seen it.

**Fix.** The later laptop takes the anchor off words whose typist and whose anchorer had not seen each other (`LookAtAnchors`). A mark for each character would need no mend, but up to 100,000 edits. This is KN122 too. It stays if the later laptop may only comment.

**Test.** `TestAnAnchorLeavesOutWordsThatItsMakerNeverSaw`.
