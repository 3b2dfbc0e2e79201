# HB3: a word that *Replace* had put in was rejected with somebody's suggestion

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Ben suggested "c" for the "C" of "Colour". Ann, who was not suggesting, replaced all "colour" with "hue". Rejecting Ben's
change left only "C".

**Cause.** A replacement takes the marks of the first letter that it replaces. The binding took off only suggestions that a neighbour has too.

**Fix.** It also takes off those of that letter.

**Test.** "a word that replaces one which starts with a suggestion…" in `web/test/editing.test.ts`.

**Cost.** None.
