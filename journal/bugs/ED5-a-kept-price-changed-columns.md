# ED5, ED6: words that outlived a deletion landed in another column, or in a footnote

**Found by** a tester of the editor.

**How it showed.** Ben, offline, changed a price, and Ann deleted its row. His price stood in the first column (ED5). He added a sentence to the paragraph after a footnote, and she deleted that. His sentence ended the note (ED6).

**Cause.** The words survive, but the markers around them did not. ED6 needs a note without an end marker, as from a file.

**Fix.** The later laptop takes back the deletion of the markers of that row or column, and ends the note (`internal/replica/kept_words.go`). The other cells stay empty, and the deleter's undo fills them.
Markers that have closed are typed again.

Bringing back only the one cell was weighed. Readers would pad the row by its ids, but not in a table with spans, and a column would be ragged.

**Cost.** Typing that crosses the deletion of a break, in a book with tables or notes, copies the text twice and reads it up to three times. Words in a table that is deleted whole still join the paragraph above.

**Test.** `web/test/kept-words.test.ts`, and `internal/replica/kept_words_test.go`.
