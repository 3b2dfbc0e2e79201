# EW1: a first word stayed behind

**Found by** the tester of writing in the editor.

**How it showed.** Ben, offline, typed "Oh " at a paragraph's start. Ann moved it by triple click, cut and paste. His word stayed.

**Cause.** The cut left the paragraph's marker, on which his word hung. So did a new style.

**Fix.** A cut of all of a block's words takes its marker, and a paste on an empty line brings that.

**Cost.** Not with Suggest on, nor in a cell or a note, whose markers must stay.

**Test.** `web/test/whole-paragraphs.test.ts`.
