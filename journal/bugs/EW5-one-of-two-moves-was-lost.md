# EW5: one of two moves was lost

**Found by** the tester of writing in the editor.

**How it showed.** Ann moved row B above A. Ben, offline, moved C above B. The result was B, A, C, and nobody was told.

**Cause.** A move names a place, here the one after A, and not the neighbour that it was to pass. And of two rows or columns that were swapped, the
binding stored either as moved.

**Fix.** The row or column with the selection is the one that moves. The two aims conflict, so the order is unchanged, but "While you were away" lists
a passage that has ended up after one that its writer had put it before.

**Cost.** Two moves of one passage to different places are now listed too. The texts cannot tell that case from this.

**Test.** `web/test/picked-moves.test.ts` and `web/internal/away/doubled_test.go`.
