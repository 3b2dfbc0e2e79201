# QD1: a passage that was moved out of a deletion lost its ends

**Found by** the tester of the editing rules. Release 1.2 does not have it.

**How it showed.** Ann deleted from mid-paragraph to mid-paragraph. Ben, offline, moved " Two.¶Mid.¶Three." out of that. Only "¶Mid.¶" arrived.

**Cause.** The fix of EG17 has the words at a deletion's ends claim their own small sizes. A move inside the deletion claimed its whole size, and so lost to them.

**Fix.** A move's or a paste's ends claim their own sizes too, by the same function, `looseEnds`.

**What failed.** Letting a deletion claim one size again broke the law "deleted words stay deleted" in 31 of 300 histories.

**Cost.** Up to two more Keeps for a move that spans blocks. It now also keeps its end if a co-editor has deleted all of that end, though that is less than the move.

**Test.** `TestAPassageThatIsMovedOutOfADeletionKeepsItsEnds`.
