# CC3, CC4: what attacking the fixes of imports found

**Found by** somebody attacking the fixes for HB4 and HB7.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| CC3 | In Word, Ann deleted only a footnote's last paragraph. The import suggested deleting the first one's break, and listed nothing. | [HB7](HB7-a-tracked-footnote-left-an-empty-one.md)'s fix took any change of the last mark for one of the whole note. | It does so only if all of the note's text has that change. |
| CC4 | Italics were lost in silence with `class="it plain"`, with a rule for print, or with a sheet in `<!-- -->` or in capitals. | [HB4](HB4-imports-lost-words-in-silence.md)'s fix ranked classes by their order on the element. | Rules rank as in a browser, and those for print are skipped. |

A row with a negative `gridBefore` also vanished, as it did in 1.0. It starts in the first column now.

**Tests.** In internal/convert: `TestTrackingAFootnotesLastParagraphSuggestsNothingOfItsFirst`, `TestTheRulesOfClassesRankAsInABrowser` and
`TestARowThatStartsBeforeTheFirstColumnInWordIsKept`.

**Cost.** None.
