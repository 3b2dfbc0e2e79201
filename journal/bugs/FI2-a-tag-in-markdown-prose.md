# FI2: `<title>` in Markdown prose deleted the rest of the book

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Everything after `# Two: <title>` went, and no loss was listed.

**Cause.** Raw HTML went to the HTML parser, for which the element ran to the end. Skipped elements were dropped in silence.

**Fix.** A tag that hides its content, or `<!--`, is HTML only if it ends within its own block, and is otherwise text
(`markdown_tags.go`). Text that is still dropped, in a closed element, a comment or an unknown tag, is listed.

**Test.** `TestATagInMarkdownProseDoesNotSwallowTheRest`, `TestNothingInMarkdownIsDroppedInSilence`.

**Cost.** An `<svg>` or `<video>` with Markdown paragraphs inside it shows its tags as text.

**Attacked.** Tags that hide nothing after them still took their own words: [HB4](HB4-imports-lost-words-in-silence.md).
