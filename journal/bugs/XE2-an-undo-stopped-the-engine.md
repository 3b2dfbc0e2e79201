# XE2: an undo that copied hidden text stopped the engine

**Found by** a tester of WB6's fix, on real processes. That fix caused it.

**How it showed.** In a full-size book, an undo that showed 100 hidden characters stopped the engine for 16 s, and one that showed 2,000 for four minutes. No key was written meanwhile.

**Cause.** The copy read through the manuscript once for each character.

**Fix.** [WB6](WB6-the-sweep-deleted-words-that-an-undo-kept.md)'s fix was undone, so such an undo makes no copy.

**Test.** "a late undo of an accepted suggestion keeps…", in web/test/suggestions.test.ts, fails if a copy is made. It does not measure time.
