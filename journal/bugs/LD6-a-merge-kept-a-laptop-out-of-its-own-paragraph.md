# LD6: a merge kept a laptop's unsent edits out of its own paragraph

**Found by** a developer who followed a lead from the outside review of 1.0, with `make fallback`.

**How it showed.** `make fallback` failed at seed 8 of "a second disaster", with a paragraph there twice. Ann had saved a paragraph, and revised it offline.
After a restore both drafts were in the book, with the words that she had deleted.

**Cause.** The service merged her saved edits first, and marked that paragraph as recovered. Her laptop took the mark for a co-editor's change.

**Fix.** After such a merge, the laptop overlooks the mark on paragraphs that it has itself.

**Test.** `TestUnsentEditsGoIntoAParagraphThatAMergeHasMarked`.

**Cost.** The words that she adds there do not have the mark, so dropping the recovered paragraph spares them.

**Attacked.** By reading: the mark is overlooked without changing any length, and only after a merge. Nothing came of it.
