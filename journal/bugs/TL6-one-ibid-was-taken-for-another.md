# TL6: adding or deleting an "Ibid." gave a co-editor's citation to another sentence

**Found by** a tester of the clients, on real processes.

**How it showed.** Three footnotes said "Ibid.", and Ben added to the second. A Word file with a new "Ibid." earlier in the book was imported, and his words were the note of another sentence.
Renumbering the labels in Markdown or HTML did the same.

**Cause.** Word keeps no ids, and notes of equal text were paired in order, wherever their references were. Labels were believed.

**Fix.** Notes are paired by a text that no other has, or else by where their references are. Labels are not believed if one has passed from a note to another. The comparison of texts tells equal notes apart by their ids.

**Test.** `TestAChangeToOneOfManyEqualNotesStaysWithItsSentence`, in convert. Of its 250 imports, 99 misplaced an offline edit and 41 a saved one; now none does, and 204 merges go through where 126 did rightly.

**Cost.** Footnotes that a Markdown or HTML file has renumbered keep their earlier labels, which is listed.

**Tried first.** Doubting labels only where notes recur. Renumbering then still made a note move, away from an offline edit.

**Attacked.** Of 240 random Word and Markdown imports against a saved edit of a note, 222 merged rightly and 18 were refused; before the fix, 9 went wrong.
A file that rewords a note and gives its old words to a new one still sent the edit to the other sentence ([TT1](TT1-a-note-was-known-by-its-old-words.md)). The fix made that worse in Markdown and HTML, where it had been refused.
