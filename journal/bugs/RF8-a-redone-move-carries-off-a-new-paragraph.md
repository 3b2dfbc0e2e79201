# RF8: a redone move carries off a new paragraph (open)

**Found** by the tester of the clients. New in 1.3: 18 of 1,177 random histories, against 0 of 226 in 1.2.

**How it shows.** One edit moves "e¶f" and adds "¶X" at its old place. Undo is right, but redo puts "¶X" inside the moved passage. `editTree` makes such edits. Three like stories in the editor were right.

**Cause,** by reading. The new marker lies among the moved passage's records, and `text.MoveAgain` moves their whole range.

**No fix has been tried.** Undoing moves by cancelling them is kept, since it cures losses of co-editors' words, and this loses none.

**Test.** `TestARedoneMoveLeavesANewParagraphAtItsOldPlace`, which is expected to fail.
