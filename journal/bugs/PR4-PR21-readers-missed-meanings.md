# PR4 to PR18, PR20, PR21: readers and writers changed a meaning in silence

**Found by** the tester of public reports and files.

**How it showed.** A struck row or text box stayed, 10³ read 103, a total stood above its figures, a form lost its answers, and so on. None was listed.

**Cause.** Each reader knew only the usual spelling of a thing, and took the rest for layout.

**Fix.** Now read: LibreOffice's blank bullet (U+F020, and not an empty one as was guessed), a row's and a box's tracked change, a comment at a paragraph's start, forms, UTF-16, groups of rows, `rowspan="0"`, undone decorations, offsets, notes in `<p>`, labels in another case, and Quill's scripts.

Now listed, since a manuscript cannot say them: a deleted last break or cell, a list that goes on after a tracked item, emphasis by contrast with a style, meaningful bullets, lists in comments, deep headings, marks in `<pre>`, hidden headings, and four losses of exports. Bare addresses are listed and not linked, or an export's plain text would come back as a link.

Not done: the formats of Word's table styles are still not read, and an export does not read itself back to find its losses.

**Cost.** A file that now reads otherwise is not known as a repeat of its import under 1.2. It is merged as another file of that export.

**Tests.** `TestWhatAFileMeansIsReadOrListed` and `TestAnExportListsTheStructureThatItDrops`.
