# QD9. Undoing the deletion of a sentence's first words puts them at the end of the paragraph above

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** Ann deletes a paragraph's first sentence. Ben types "Title" and Enter at its start. Ann undoes. The result: "¶TitleAa. ¶Bb."

**Cause.** text/author_place.go `landing` puts a marker after all absent words, even those that began their block.

**Fix.** A marker goes after absent words only at a block's end.

**Test.** `TestUndoGoesByIdentity`.
