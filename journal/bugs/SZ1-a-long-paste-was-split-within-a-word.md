# SZ1: a long paste was split within a word

**Found by** the simulator.

**How it showed.** `make sim`, `-raft` seed 48681 on cbdf0d7: "book0 has lost a word of laptop0's: Wjyzkm". No letter was lost. The
text read `Wjy`, then two paragraphs of another writer's, then `zkm`.

**Cause.** An insertion of over 32 KiB becomes several edits, which may be saved one at a time. They were cut at any character.
A second laptop had only the first when it added its own text at the end, which was the middle of a word. The same could happen to
anybody who typed at the end of a paste that was still arriving. Release 1.0 does this too.

**Fix.** Each part ends before its last newline, or else its last space (`firstPart`, in text/author.go). The judge is unchanged.

**Test.** `TestTypingAtTheEndOfAHalfArrivedPasteBreaksNothingInIt`. The seed passes on cbdf0d7 with the fix, though it then plays differently from the paste on.

**Cost.** A paste may take a few more edits; at worst twice as many. Others' text can still come between two parts, and 32 KiB with
neither a line break nor a space are cut at any character.

**Attacked.** With a paragraph added to the half that has arrived, which found [CD2](CD2-a-paste-was-split-after-a-newline.md).
The text package of 1.0 applied 40 random long insertions that were split in the new way, and came to the same digests.
