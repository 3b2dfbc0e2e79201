# QD7. A Chinese sentence that is moved out of a passage which a co-editor types over is lost

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann selects three Chinese sentences and types over them. Ben, offline, moves the middle one, or cuts and pastes it, to another paragraph. The result: The sentence is nowhere. With a plain deletion, or in English, it stays.

**Cause.** internal/view/resolve.go `findInside` takes any selection with no space for one word, and claims size 1 for all of it.

**Fix.** A selection in a script without spaces is not taken for one word.

**Test.** `TestEditsMadeApartMergeAsMeant`.
