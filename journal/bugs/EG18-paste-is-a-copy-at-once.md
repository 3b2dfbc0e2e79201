# EG18. A paste seconds after its cut types a copy, which doubles text and strands offline corrections

**Found by** the tester of the engine, on real processes.

**How it showed.** Ann cuts a chapter. Ben's offline move of ONE word within it arrives. She pastes. Cal, offline, has corrected the chapter. Or two people cut and paste the same paragraph. The result: "One. bigFriday", and a chapter that still says "Tuesday" and has "big" again. The paragraph is there twice.

**Cause,** in release 1.2. `clipboard.isAway` gives up on the whole clipboard if any character of it shows.

**Fix.** Undo and paste go by identity, and reach hidden text and what was typed within; see [rule 5](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "a paste is a move".
