# XG1: the sweep's deletion was offered as a co-editor's edit

**Found by** a tester who attacked the fixes of WB7, WB9 and WB10, on real processes.

**How it showed.** In "he was not not guilty", the first "not" was struck and accepted. Ann, offline, moved the paragraph, and the sweep deleted the hidden word meanwhile.
She was offered that deletion, and carrying it gave "he was guilty". Undoing an acceptance while offline did the like.

**Cause.** `web/internal/away` took the deletion of hidden text for an edit, and found like words in Ann's insertion. That is old, but since WB9's fix it showed also when nothing else had changed.

**Fix.** No copy is looked for if an edit touches a character that a verdict hides in the shared text (`merge.settled`). Typing that has lost its surroundings is still listed.

**Test.** "the deletion of words that were hidden already is no stray", in `web/test/strays.test.ts`.

**Cost.** A real edit that spans hidden words, or a deletion that adjoins swept ones, is not offered to be carried either.

**Attacked.** A tester who had not written the fix ran its cases again, and 2,000 random pairs of edits on real laptops, many beside hidden text. Carrying every offer lost no word that the build before the fix of WB9 kept.
In a book of 600,000 characters with one hidden word, a return with edits took about 0.5 s of processor time, against 0.3 s.
