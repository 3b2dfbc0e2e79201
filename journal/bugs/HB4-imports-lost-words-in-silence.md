# HB4: imports lost words, italics and index entries in silence

**Found by** a fresh reader who was attacking the fixes for FI2 and IM1.

**How it showed.** With files such as publishers get. None of this was listed.

| file | what happened | now |
| --- | --- | --- |
| Markdown | `<Figure 3 near here>` and `<a word or two>` vanished, as tags. | A tag with words that are no attributes is text. |
| Markdown | The line `[Mom]: Okay.` vanished, as a link's definition. | Listed, unless it is an address that a link uses. |
| HTML | Italics from Google Docs or an e-book were lost, since they are classes. | The rules for single classes count, as a `style` does. |
| HTML | The words of a link to or from a note vanished. | They stay, if there are several. |
| Word | The cells of a row that starts late stood under the wrong headings. | An empty cell comes first. |
| Word | Index entries, links and pictures in comments, and the "Rule" of an automatic "Rule 1" vanished. | Listed. |
| Word | "10‑12" in a comment became "1012". | Kept. |

**Cause.** The readers did not know these. See also [IM1](IM1-small-losses-that-were-not-listed.md).

**Tests.** In internal/convert/listed_test.go: `TestNothingInMarkdownIsDroppedInSilence`, `TestHTMLKeepsTheFormatsOfClassesAndTheWordsOfNotesLinks`,
`TestARowThatStartsLateInWordStaysUnderItsHeadings` and `TestWhatWordHidesInFieldsCommentsAndNumbersIsListed`.

**Cost.** Importing again a file that 1.0 has imported adds what that had dropped.

**Attacked.** With 30 awkward pieces of Markdown and HTML, and odd rows in Word. That found [CC3 and CC4](CC3-CC4-imports.md). A link such as "Back to text"
now stays in its footnote, and a tag with an unusual bare attribute, as in `<br clear>`, is shown as text. Neither loses a word.
