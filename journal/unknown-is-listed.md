# What is not understood is listed

## The problem

A Word file with "5 μg" in the Symbol font was imported as "5 mg", and the import said only that fonts were left out. The
formula ½ · 10³ became "12103". `<script/>` in an e-book's chapter took the rest of it away. Front matter became a heading.
Earlier rounds had fixed a dozen such cases one by one, and each fresh reader found more.

The cause was the readers' default. They had lists of what to report, and passed over everything else in silence.

## Options

| option | result |
| --- | --- |
| Add the new cases to the lists. | Going through the properties of Word's runs, paragraphs, cells, notes and lists gave about 25 more: raised text, capitals, hidden styles, cropped pictures, "1.2" numbers, tracked cells and so on. The next reader would find others. |
| Refuse a file with anything unknown. | Nearly every real file has something. |
| **List what is harmless instead.** | Chosen. A property, element or CSS declaration is read, or is known only to lay out the page, or is listed under its own name. A mistake in the table now costs a needless line, and not a silent change. |

The risk was noise. The book of `make word` lists nothing as Pandoc writes it, and only colours and fonts as LibreOffice does.

## Smaller choices

- **Symbol fonts** are found through the run, its style and its paragraph's style. Pandoc agrees on the 80 codes that `make word` compares.
  An unknown picture, as in Wingdings, becomes a private character: a "J" would be read as a word.
- **Formulas** are one line with brackets. Marks for powers cannot nest, and say nothing of fractions.
- **Direction is listed, not kept.** As an attribute it would turn every paragraph of a Hebrew book's Markdown into HTML, and the editor would not show it.
- **Encodings are never guessed.** `charset.DetermineEncoding` was the obvious call, but it takes a page that declares nothing and starts
  with 1,024 bytes of ASCII for Windows-1252, which would garble UTF-8 that is read rightly today. It also ignores XML's declaration.
- **Self-closed tags are closed in any HTML,** with no test for XHTML. Nobody who writes `<b/>` means the rest of the book to be bold.
- **A `.txt` file stays Markdown,** since exports under that name must come back. It lists the first line that this changes.
- **Quill's line formats are translated** only in a Delta that names no version and has no block of ours, so our own Deltas pass through unchanged.

Of 65 variants of three small files, saved as people and Windows save them, each gives the same text, a change that was made on purpose, or a
refusal that names the cause. Real Word was not tried.
