# FI8 (AC8): one small file kept a place for conversions for hours

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Nested footnote definitions or quotes in Markdown, many `<body>` tags in HTML, and one slow JPEG shown many
times in Word each took quadratic time, and could not be stopped.

**Cause.** Depth was guessed from the start of each line, an image was scanned for each use, and parsers cannot be cancelled.

**Fix.** The Markdown parser counts the real depth. An image's size is found once. HTML with very many `<body>` tags is refused.
Everything else is ended
with its child process after 25 s (AC2), or as soon as its token is revoked.

**Test.** `TestASmallFileIsReadOrRefusedInBoundedTime`, `TestAnImportIsAnsweredOrGivenUp`.

**Attacked.** With the full-size book, revised and merged as Markdown and HTML on about half a core. It got through. Its longest step takes under 10 s of a processor, and a step is refused as too costly only after 18 s of that; a slower machine answers 503.
