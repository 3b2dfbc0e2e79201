# QV4: a mended footnote comes back without its correction (open)

**Found by** the tester of the engine's fixes, in the editor.

**How it showed.** One writer corrects a note from "page 12" to "chapter 3", and deletes the sentence that cites it. Another, apart, moves the reference.
After a cut, or if the corrector was offline, the note comes back as "page 12". Undoing the deletion can then give "chapter 3page 12".

**Cause.** QQ2's fix, `keepCitedNotes`, shows the note's letters as its keeper saw them. That beats every Hide in the note, and leaves out what the deleter typed.

**Fix.** None has been tried. QQ2's fix stays, since without it the whole note is lost.

**Test.** None yet.
