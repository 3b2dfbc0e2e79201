# QD2. Letters added to a word that was lately corrected follow neither its move nor its bold

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann replaces "dog" by "cat" (or Ben backspaces the word after "cat"). All sync. Ben, offline, types "s" after "cat". Ann moves "cat", or makes it bold. The result: "¶Ones.¶End cat."; {bold:cat}s

**Cause.** text/author_place.go `landing` puts the typing after hidden records, but `reaches` ends a move of words before them, and a mark ends there too.

**Fix.** Typing goes inside one's own erased letters only at a word's start.

**Still open** for letters that a co-editor adds to a word that was typed over: they go after the hidden rest of the old word, where a move or a mark of the new one does not reach.

**Test.** `TestEditsMadeApartMergeAsMeant`.
