# SY9: the fallback dropped a deletion next to a co-editor's change

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** The deleted paragraph stayed, unmarked, and its neighbour was doubled.

**Cause.** As in `diff3`, changes to neighbouring paragraphs were one conflict.

**Fix.** See SY7. Only the paragraphs that the laptop touched can conflict.

**Tests.** `TestTheFallbackKeepsADeletionNextToACoEditorsChange`, `TestTheFallbackListsADeletionThatItCannotMake`.

**Cost.** None.

**Attacked.** With 400,000 merges of tiny vocabularies; see BR5.
