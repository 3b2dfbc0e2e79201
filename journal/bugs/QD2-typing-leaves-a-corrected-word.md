# QD2. Letters added to a word that was lately corrected follow neither its move nor its bold

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann replaces "dog" by "cat" (or Ben backspaces the word after "cat"). All sync. Ben, offline, types "s" after "cat". Ann moves "cat", or makes it bold. The result: "¶Ones.¶End cat."; {bold:cat}s

**Cause.** text/author_place.go `landing` puts the typing after hidden records, but `reaches` ends a move of words before them, and a mark ends there too.

**Fix.** Typing goes inside one's own erased letters only at a word's start. A passage that ends with a correction ends where co-editors type, after the hidden
rest of the old word (`restOfCorrection`). A move takes the whole old word along, so an undo of the correction finds it there. A mark takes the gap after it.

**Cost.** Two more edits for a growing mark that ends on a correction of the last ten minutes.

**Tests.** `TestALetterAddedToACorrectedWordFollowsItsMove`, `TestACorrectionEndsWhereCoEditorsType`.
