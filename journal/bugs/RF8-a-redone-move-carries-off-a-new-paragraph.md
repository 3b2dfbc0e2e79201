# RF8: a redone move carried off a new paragraph

**Found** by the tester of the clients. New in 1.3: 18 of 1,177 random histories, against 0 of 226 in 1.2.

**How it shows.** One edit moves "e¶f" and adds "¶X" at its old place. Undo is right, but redo puts "¶X" inside the moved passage. `editTree` makes such edits. Three like stories in the editor were right.

**Cause.** The new marker lies among the moved passage's records, released from the move. An undo remembered only the two ends of each piece, and the redo moved all between.

**Fix.** It remembers the parts that the move still held.

**Test.** `TestARedoneMoveLeavesANewParagraphAtItsOldPlace`.
