# ED20: words typed at a paragraph's end became part of a co-editor's new footnote

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The note read "A note. and more."

**Cause.** The tie of [KN10](KN10-typing-at-a-paragraphs-end.md).

**Fix.** The same. And an editor closes a new footnote with an end marker, so that where a tie stays, the words are a paragraph of the
body after the note. 1.0 reads end markers of any container in that way.

**Test.** "words typed at the end of a paragraph do not become part of a co-editor's new footnote" in `web/test/editing.test.ts`;
"words that lose a tie to a new footnote…" in `web/test/paragraph-ends.test.ts`.

**Cost.** One more character for each footnote.

**Attacked.** A manuscript with such end markers, one of them followed by words, was exported and imported again as Word, HTML and Markdown. Nothing changed but what the file did.
