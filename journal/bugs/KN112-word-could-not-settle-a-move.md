# KN112: a verdict in Word did not settle a suggested move

**Found by** a reading of the documents, and then the test for it.

**How it showed.** A move was rejected in Word. Its inserted half went, but the other stayed struck out, so Accept all would have deleted the only copy. An offline correction was left alone at the new place.

**Cause.** The marks' names hold the move's id, which Word lacks. So they counted as something that the file cannot hold, and were kept. And the inserted half has the original characters.

**Fix.** A verdict on a suggestion as the file shows it also takes off the manuscript's own mark. Before a rejection, the two halves change places, if they still read the same.

**Cost.** An import that rejects a deletion lists the text's marks once more. Two moves for each one that is rejected.

**Tests.** `internal/api/rejected_moves_test.go`.

**Halves that differ: an attempt, undone (QU1, QU8).** Word shows a correction as part of the insertion, so rejecting that takes it too. The struck copy was given the same changes first, and corrections then survived.
But a verdict on a part of one half also makes the two differ. A tester rejected a move in two sittings, and lost a sentence that the file had. Nothing records which difference is a correction.

**Halves that differ: the fix guesses nothing.** A Word file that rejects such a move is refused with a conflict. That quotes the move, and says to settle it in the editor, which moves the words themselves back.
Accepting it in Word is exact, and still works. So does `--suggest`, and replacing the text. The cost is a refusal where a part of the move was settled in an earlier sitting.
An offline edit that has not arrived by the import does not make the halves differ, and follows its words. `TestAnEditOutlastsTheMoveThatWordHasRejected`.
