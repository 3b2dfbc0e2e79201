# What hangs on a marker follows its words

## The problem

The commonest way to move a paragraph is a triple click, a cut and a paste. That selects the words and not the marker. But a style, and words typed at the start, hang on the marker,
and a new footnote lies after the last letter. A tester found all three left behind. If the emptied line was removed, the heading was lost, and the first words joined the paragraph above.
Of 14 such stories in Chromium, 12 were wrong (`web/test/triple-click.test.ts`).

## Options

| option | result |
| --- | --- |
| The cut takes the marker, and leaves another. | Built earlier, and undone. Co-editors' edits hang on the old marker, so words joined the paragraph above ([QN1](bugs/QN1-cutting-a-paragraph-joined-others.md)), and a paragraph vanished ([QN3](bugs/QN3-a-pasted-paragraph-vanished.md)). |
| The paste takes the marker, if it lands on an empty line. | Argued. It needs no mend, but misses a paste that Enter follows, and one into another paragraph. In a cell it would move the table's structure. A co-editor's join would then join the words to another paragraph. |
| A paste takes along whatever others have typed on the emptied line. | Argued. It cannot tell words that were typed before the cut was seen from a new paragraph that was written afterwards. |
| **The later laptop hangs the change on the first letter.** | Built. All 14 stories are right. |

## The rule

If one side has changed a block's start, and the merge has taken all of that block's words from its marker, the result is what the mover would have got had the change come first.

- **Words** are moved into the gap after the first letter, by a move that takes that letter too. So they follow every later paste, move and undo by themselves. The letter may be hidden on a clipboard.
- **A style** is set on the marker that the words now follow, if they are all that it has, and it had the old style. The emptied line keeps it too, as it would have, so an undo finds it there.
  While the words are on a clipboard, the change waits in an unseen mark on the first letter, which the paste reads. That outlasts a reload.
- **A note** that stood below its reference on each side, and does not in the merge, is moved there. A paste and an undo do the same for the notes that co-editors have added since. A note that a writer has put elsewhere stays.

Only the later laptop knows that neither writer saw the other. So words that are typed on a line that was seen to be empty stay there.

## Wrong guesses

- We took one mend after the merge to be enough. But a laptop mends at each cut in the log, so it can read the cut in one go and the paste in the next. By then the words that both sides had are hidden. Hence the mark.
- The stories passed, and a law did not: any edits within a paragraph, beside a cut and paste of its words, end as if they had come first (`TestLawsOfLines`). It broke in 16 of 1,500 histories. The mark was on a letter that the
  co-editor had deleted, or arrived while the paste was on its way.
- The paste set the style, and its own page never showed it. A page was not told of the marks that a mend sets within its own edit. That was so for mended tables too.
- Comparing sides also finds a *suggested* move, whose struck copy is new letters. The first words would have stayed at the new place after a rejection, so they now take the move's mark.

## What an attack found

A tester played undos after the merge, 600 histories of each kind.

| histories that end wrongly | before the rule | its first version | now |
| --- | --: | --: | --: |
| the co-editor undoes a style | 0 | 311 | 0 |
| the co-editor undoes other edits | 31 | 32 | 5 |
| both undo | 0 | 3 | 0 |
| the mover undoes | 0 | 1 | 0 |

- An undo of a style reset only the old marker. It now remembers the block's letters, and resets the marker that they have been moved to as well.
- First words were hung on the first letter that showed. If that was a correction's, undoing the correction tore the old word in two. They now hang on the old first letter, though it is hidden.
- If the co-editor had moved the paragraph too, the mend could move his slot into itself.

## Cost

In a book of a million letters with 200 notes and a table, on a crowded machine, the best and the median of five merges: a key that crosses a join, 5 and 15 ms; a join that crosses a key, 18 and 60 ms;
a move that crosses a key, 4 and 13 ms. Keys that cross each other take 0.1 ms.

## What is left

If a co-editor comes back between the cut and a reload, their new note and their words at the very end stay behind. The paste knows those by their IDs, which a reload does not keep. See also [YK3](bugs/YK3-first-words-of-a-rearranged-paragraph-stay.md).
In 1 of 3,000 histories of the law, several corrections at the start end in another order, when they cross a paste that is on its way.
