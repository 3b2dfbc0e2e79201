# QL7, QL8. Mends went wrong for a laptop that returned after a cut

**Found by** the tester of the fixes of EG11 and EG14. QL7 was new with those.

**How it showed.** A format that was set offline could not be undone, if a cut came before the laptop returned. An undone move still revived a deleted paragraph.

**Cause.** Such a laptop sends before it reads, so the answer has its own edits. Only ties were mended in the text as it was just before those. Every other mend took them for a co-editor's. The tests' laptops all read first.

**Fix.** All mends are now worked out on a copy of that earlier text (`mendAside`). If a snapshot hides the order, no format is mended.

**Cost.** Such a return builds and copies the text once more, for any edit. It did so only for typing and moves.

**Tests.** `TestAFormatIsNotItsOwnRival`. `inEveryOrder` now also plays each story with a laptop that sends first.
