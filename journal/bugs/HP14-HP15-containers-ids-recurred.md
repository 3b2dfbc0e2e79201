# HP14, HP15: a new container got an id that was in use

**Found by** the tester of a publisher's backend.

**How it showed.** Restyling a paragraph tore the table below it, where a co-editor had added a row. A restore moved a comment to another column.

**Cause.** Ids followed from the plain text alone. With the same words, a new container drew the id of an old one, which was then renamed. `blocks.Diff` also compared columns by such ids.

**Fix.** No id is drawn that either tree has. In an import, new ids follow from the words and the structure of both trees, so two files that restyle different paragraphs share none. `Diff` draws random ones before it compares. They are not random in an import, since one file must always stand for one text.

**Cost.** None.

**Tests.** `TestRestylingAParagraphRenamesNoContainer` and `TestTwoFilesThatRestyleDifferentParagraphsShareNoID`.
