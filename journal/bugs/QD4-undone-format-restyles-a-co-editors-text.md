# QD4. Undoing a format of one word makes a co-editor's later paragraphs bold, or takes his own italics off

**Found by** the tester of [the new editing rules](../what-writers-mean.md), which caused it.

**How it showed.** All online. Ann takes bold off "Note:". Ben types two plain paragraphs after it. Ann undoes. Or she italicises "two", he adds plain words with an italic title, and she undoes. The result: His paragraphs are bold. His italic "Emma" is plain.

**Cause.** text/ids_hidden.go `WithTyped` takes all newer text after the range, through new blocks and past words that lack the mark.

**Fix.** At the range's end, the undo stops at a marker, and at the first text that does not have the mark from there.

**Test.** `TestUndoGoesByIdentity`.
