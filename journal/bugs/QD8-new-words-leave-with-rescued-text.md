# QD8. A writer's new words leave her sentence, and go where a co-editor has moved what she replaced

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann selects "dark.¶Two words." and types "late."; Ben, offline, moves the second paragraph. Or she pastes over "big fox" while he moves "big ". The result: "¶It was ¶End.¶late.Two words."

**Cause.** internal/view/resolve.go `findInside` puts a replacement, and now also a paste, after the first white space, even if that is the next block's marker.

**Fix.** A replacement never goes after a later block's marker. No place inside the old words is safe from every partial move, since each gap goes with the character
on its left. So a replacement of several words leaves an unseen note on that character. If a move brings that character back, the later laptop releases the new words from it (`LookAtMovedCorrections`).

**Cost.** One more edit for such a replacement. It goes with the hidden text. The mend has the gaps of [BE4](../mending-ties.md#what-is-left-be4).

**Tests.** `TestEditsMadeApartMergeAsMeant`, `TestACorrectionSharesOnlyWhatAllOfTheOldWordsGet`.
