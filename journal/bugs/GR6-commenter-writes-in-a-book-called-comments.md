# GR6: a commenter typed into a chapter whose name ends in `/comments`

**Found by** the tester of access and erasure.

**How it showed.** A token with `comment` on `handbook/*` typed into the chapter `handbook/comments`. There was no `handbook`.

**Cause.** The owner guessed from the suffix that a manuscript was another's comments.

**Fix.** A commenter's session on `NAME/comments` waits until the owner has asked about `NAME`. It may add text only if that exists,
and is not itself named as comments are. Otherwise it may only set anchors, as in any book. Comments can be stored ahead of their
book, so the owner then looks again every 2 s.

**Cost.** One call between owners when a commenter opens comments, which therefore needs the book's partition too. A commenter cannot
write remarks about a chapter that is called `comments`. If `handbook` exists, `handbook/comments` is its comments, whatever a writer meant.

**Test.** `TestACommenterTypesIntoCommentsOnlyIfTheyHaveABook`.

**A failed attempt at the rest.** The owner refused a commenter's text if the manuscript had words but no note. The laptop's fallback then never finished saving.
And by reading, one stray letter in empty comments would shut out every commenter. Nothing stored says what a writer meant, and the documents let comments hold any text.

**A second attempt, not kept.** The editor and a copy refuse such a name already. So an import was refused too, unless it was a Delta, if its name ended in `/comments` and that book existed.
The marked test's chapter could then not be made. But three tests that import comments failed, and the run had not ended after 160 s. Release 1.2 takes those imports, so programs would break.
It would also protect no chapter that exists, none that is made before its book, and none that a laptop makes.
A cure needs the manuscript's maker to say which it is, in its log.

**A third attempt** ([kept aside](../../experiments/vouching/README.md)) went by shape: a text that starts with a block's marker, and has words but no note, is a chapter. The commenter is denied, so no fallback goes round, and may not give
empty comments that shape. The marked test passed, and so did about 110 others of comments and suggestions. But a program that keeps remarks of its own as paragraphs has just that shape, and the documents allow it.
Its commenters would all be shut out. And a chapter of plain text, with no marker, would still be open.

**The second attempt, kept after all, and wider.** The suffix is reserved: under `*/comments` the API takes no title, and no import but a Delta, whether or not the book exists. So neither the editor, a copy, `stet import`
nor a program's Markdown can make such a chapter. A link to `handbook` would have read it, too. A program that imported remarks as Markdown must send a Delta, and a chapter that has such a name must be exported, and imported under another.
`TestNoCallMakesAChapterUnderTheNameOfComments`.

**What stays.** A laptop, or a Delta, can still put a chapter there, since that is how remarks are written. `TestACommenterCannotTypeInAChapterThatALaptopHasCalledComments` is expected to fail.
