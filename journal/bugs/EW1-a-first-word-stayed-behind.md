# EW1: a first word stayed behind

**Found by** the tester of writing in the editor.

**How it showed.** Ben, offline, typed "Oh " at a paragraph's start. Ann moved it by triple click, cut and paste. His word stayed.

**Cause.** The cut left the paragraph's marker, on which his word hung. So did a new style.

**Fix.** None. A cut of all of a block's words was made to take its marker, and a paste on an empty line to bring that. It cured this, but was
undone: see [QN1](QN1-cutting-a-paragraph-joined-others.md).

**Test.** `web/test/whole-paragraphs.test.ts`.
