# QF3: Select all shrank to a part

**Found by** a tester of the editor's fixes.

**How it showed.** Ben typed a letter between Ann's Ctrl+A and Ctrl+C. She copied only the longer side of it.

**Cause.** The fix of [PR1](PR1-move-stretches-a-selection.md) kept all new text out of a selection, which has only one range.

**Fix.** The range takes in what is typed inside it, and the binding remembers which characters were chosen. A copy, a cut or a drag takes all. A
deletion or a replacement spares the co-editor's words, as a merge would have. Undoing that part of PR1 was weighed, but the next key would then
delete words that had only just come.

**Cost.** While something is selected, each change from a co-editor maps the chosen stretches. Once the selection is copied, changed or formatted, all
of it counts as chosen.

**Test.** `web/test/selections.test.ts`.
