# ED1: restoring one passage undid a co-editor's work elsewhere

**How it showed.** Ann restored a column, and Ben's new row went. She restored a row, and his correction in the next was undone. She restored a paragraph that she had deleted or moved, and his "grey fox" in the next was red again.

**Cause and fix.** Changes were paired by a plain diff of words. [They are now paired by the identity of their blocks](../which-block-is-which.md).

**Still open.** New words that repeat a phrase of the deleted paragraph beside them look like what a join has left of it. Only ids of characters in versions could tell.
`TestRestoringAParagraphSparesNewWordsThatRepeatIt` is expected to fail.

**A second attempt** believed fewer joins. In the *Opticks*, it counts the restores of a deleted paragraph that touch a neighbour's edit, and the joins and splits that are shown as several changes, so that restoring one doubles or drops words.

| words in a second block are believed | of 1,260 deletions | of 625 joins with a few changed words | of 646 with both ends reworded too |
| --- | --: | --: | --: |
| **as now** | 38 | 0 | 15 |
| only from eight in a row, if text is replaced on both sides | 37 | 0 | 106 |
| never in that case, and never because one is unique | 8 | 14 | 424 |
| only if nothing beside them is replaced | 7 | 390 | 578 |

Each trades an undone edit, which the comparison shows, for many more doubled words. The last two also fail `TestNoRestoreLosesOrDoublesAWordThatBothReadingsHave`. None was kept.

**Tests.** `internal/versions/identity_test.go`, and `web/test/whole-things.test.ts` in a browser.
