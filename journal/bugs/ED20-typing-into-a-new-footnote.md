# ED20: words typed at a paragraph's end became part of a co-editor's new footnote

**How it showed.** The note read "A note. and more."

**Cause.** The tie of [KN10](KN10-typing-at-a-paragraphs-end.md).

**Fix.** The same.

**Test.** "words typed at the end of a paragraph do not become part of a co-editor's new footnote" in `web/test/editing.test.ts`.
