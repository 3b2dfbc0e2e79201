# ER10: LibreOffice shifted the footnotes, and the import applied that

**Found by** the tester of reviewing in the editor.

**How it showed.** With a comment between two footnotes, one came back twice and another was gone.

**Cause.** LibreOffice 7.4 confuses a comment with the footnote, or separator, that has the same id. Ours both started at 0. It also renames the notes' bookmarks, so their labels were lost (ER11).

**Fix.** Comments are numbered from 2^23 in a file with footnotes, and LibreOffice then reads it rightly. Raising the footnotes' ids instead made it worse. LibreOffice still does the damage when it opens its own file again. So an import is refused, unless forced, if a note's label has gone while its reference has an empty note or a copy of another. Renamed bookmarks in notes count as labels.

**Cost.** None.

**Tests.** `TestFootnotesComeThroughLibreOfficeOrAreRefused` and `web/test/whole-things.test.ts`, with files that LibreOffice 7.4.7 saved.
