# HB7: a footnote that was tracked in Word left an empty one

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Rejecting a footnote that had been inserted in Word, or accepting its deletion, took its text and its reference away. An empty
note stayed in the book.

**Cause.** Word tracks a whole footnote on the mark of its last paragraph. The reader dropped that, as a break with no paragraph after it.

**Fix.** It becomes the suggestion on the note's first block, and the writer does the reverse.

**Test.** `TestAFootnoteThatIsTrackedInWordIsSuggestedWhole`, in internal/convert.

**Cost.** None. After a verdict in Word on a footnote that was suggested in the editor, its end marker is still a suggestion, which shows no text.

**Attacked.** With footnotes of which only a part is tracked. That found [CC3](CC3-CC4-imports.md).

**Attacked.** The test fails without either half of the fix.
