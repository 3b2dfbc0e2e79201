# LP4: a suggested move outlives a deletion by hand

**Found by** the tester of the editor and its binding.

**How it shows.** Ben deletes a sentence while Ann, apart, suggests moving it. After Reject it is back in its old place.

**Cause.** A suggested move is a real one, and a move cancels a concurrent deletion that is as large.

**Fix.** [The rescue is recorded](../taking-back-a-rescue.md), and a Reject hides the words again. A suggestion's move and its Reject's count as no move, since their slots say what they are for.

**What was rejected.** A suggested move that claims nothing would leave only its struck copy, which Reject must then drop. But that is also
what is left when somebody deletes the inserted half, or rejects it in Word, and there dropping the copy loses the words. For the same reason, no rescue from a deletion of the inserted half is taken back.

**Cost.** One mark on each such slot.

**Tests.** "a rejected move does not undo a deletion by hand" in `web/test/suggested-moves.test.ts`, and "a move that is rejected saves nothing…" in `web/test/laws.test.ts`.

## What that law found

- If the engine had the deletion before its page's move, the move's changes of marks were dropped. The words stayed struck, and Reject doubled them. `reformat` now reads hidden text's marks too
  (`TestAMoveThatCrossesADeletionChangesItsMarks`).
- A Reject of several paragraphs is several actions, and has a marker of its own among the words meanwhile. A mend between two of them took that for an edit, and the words stayed: about 1 of 200 histories.
  It now waits (`TestAMendWaitsForTheEndOfAReject`). Then none of 2,000 histories of that shape broke the law.
