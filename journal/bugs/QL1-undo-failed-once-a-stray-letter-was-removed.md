# QL1. Undo does not bring back typed-over paragraphs, once a co-editor has removed the stray letter

**Found by** the tester of [EW9's fix](EW9-undone-replacements-left-a-deleted-passage.md), which caused it.

**How it showed.** Ann hit "x" with three paragraphs selected. Ben backspaced the "x". Her undo did nothing.

**Cause.** Any Hide of the new words counted as a deletion of the passage around them.

**Fix.** The characters beside them must be hidden too, and the old text must have no marker.

**Test.** `TestUndoBringsNoOldWordOutOfADeletedPassage`.
