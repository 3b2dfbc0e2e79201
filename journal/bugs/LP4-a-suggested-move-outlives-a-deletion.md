# LP4: a suggested move outlives a deletion by hand

**Found by** the tester of the editor and its binding.

**How it shows.** Ben deletes a sentence while Ann, apart, suggests moving it. After Reject it is back in its old place.

**Cause.** A suggested move is a real one, and a move cancels a concurrent deletion that is as large.

**Still open.** Two cures were weighed, and neither was built. A Reject that cancels the move leaves the deletion cancelled, since a cancelled
Hide leaves no trace. A suggested move that claims nothing would leave only its struck copy, which Reject must then drop. But that is also
what is left when somebody deletes the inserted half, or rejects it in Word, and there dropping the copy loses the words.

**Test.** It is marked in `web/test/suggested-moves.test.ts`.
