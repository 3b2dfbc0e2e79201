# QP1: the repeat of an erasure took a later version

**Found by** the tester of the core.

**How it showed.** Erasing all versions got no answer, though the list was then empty. A version was saved, and the repeat, with the same key, erased it.

**Cause.** The erasure took up to seven writes, and only the last noted the key.

**Fix.** The write that erases a log's versions notes the key there. The book and its comments each have their own note, so a repeat does only what is left.

**Cost.** None.

**Test.** `TestARepeatedErasureSparesAVersionThatWasSavedOnceTheListWasEmpty`.
