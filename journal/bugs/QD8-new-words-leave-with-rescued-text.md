# QD8. A writer's new words leave her sentence, and go where a co-editor has moved what she replaced

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann selects "dark.¶Two words." and types "late."; Ben, offline, moves the second paragraph. Or she pastes over "big fox" while he moves "big ". The result: "¶It was ¶End.¶late.Two words."

**Cause.** internal/view/resolve.go `findInside` puts a replacement, and now also a paste, after the first white space, even if that is the next block's marker.

**Fix.** A replacement never goes after a later block's marker.

**Still open** for a paste over two words of which a co-editor moves the first.

**Test.** `TestEditsMadeApartMergeAsMeant`.
