# HB8: in a copy of a manuscript, rejecting a suggestion could split a list

**Found by** a fresh reader who was attacking the fix for ED12.

**How it showed.** A suggestion takes an item out of a list. The book is exported as HTML, Markdown or ProseMirror's JSON, and imported as another
manuscript. Rejecting the suggestion there made the item a list of its own, so the numbers started again. A pasted quotation could stay one.

**Cause.** [ED12](ED12-reject-all-and-blocks.md)'s note names containers by their ids. Those files had no ids, so the import made new ones.

**Fix.** A container that a note names has its id in the file, as `$id`, and an import keeps that.

**Test.** `TestASuggestedChangeOfStyleStillNamesItsListInACopy`, in internal/convert.

**Cost.** Markdown has such a container as HTML while the suggestion is open. A program that drops unknown attributes drops this one too.
