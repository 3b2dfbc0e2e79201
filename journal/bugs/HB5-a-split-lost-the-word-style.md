# HB5: a paragraph that was split or pasted lost its style from Word

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Enter in the middle of a paragraph with the style "Verse" left the second half without it, and so did cutting and
pasting paragraphs. The editor does not show the name, so that came out only in the next Word file.

**Cause.** The editor's schema lacked the attribute that imports write. An unknown attribute stays on its own marker, and goes nowhere else.

**Fix.** The schema has `wordStyle`. A paragraph that is begun at the end of another does not get it, since nothing in the editor could take it off.

**Test.** "the name of a style from Word follows…" in `web/test/editing.test.ts`.

**Cost.** None. The random tests of the editor's schema draw one more attribute.
