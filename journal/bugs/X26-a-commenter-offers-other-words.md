# X26: in a recovery, a commenter can offer other comments than they read (open)

**Found by** the tester of access and erasure, as a lead from reading.

**How it shows.** A forged state of `NAME/comments`, with words deleted, is adopted from a session that may only add.

**Cause.** The service attests a ledger, but not the words, which it never has in memory. A writer can do the same to a book, but may edit that anyway.

**Tried.** Commenters were made to offer nothing, as for the book itself. Then an honest one who had the only copy took the fallback:
a "Yes." that Ann had deleted came back as verified, and her "No." as unverified. That needs no attacker, so it was undone.
`TestACommentersLaptopBringsBackTheRemarksThatARestoreLost` tells that story.

The service cannot tell a deletion that it has lost from one that is forged. A cure needs the attestation to cover the words.

**Test.** `TestACommenterOffersOnlyTheWordsThatTheyHaveRead` is expected to fail.

## Highlights

**Found by** the fixer of [QO2](QO2-a-refusal-for-each-highlight.md), whose fix opened it. In a recovery, a commenter could put anybody's thread that had no highlight on any words, so that an "Agreed." stood beside something else.

**Cause.** The owner asked whether the thread had a highlight, and not where the new one went.

**Fix.** It applies the push to a copy of the book. The highlight must then be on just the words that the thread's first line quotes, and the book must have those only once. A push that removes any of it is refused.
Undoing QO2's fix would have closed the hole too, but would lose every highlight that only a commenter holds.

**Cost.** A copy of the book for each such push. A lost highlight whose words have been edited since, or stand twice, waits for its author or a writer.
So does one on several selections. A quote is cut short, so with 100 characters or more the highlight's end is not checked. And if the quoted words were deleted, the thread can be put on the book's only other copy of them.

**Test.** `TestInARecoveryAGuestPutsOthersHighlightsOnNoOtherWords`. All five of its cases fail without the fix. The fix caused [RA1](RA1-the-editors-quotes-did-not-match.md).

## Authors of tracked changes

A writer can give a tracked change any name. It is in the mark, which nobody signs.

**Tried, and not kept.** The owner refused an `insertion` or `deletion` from a laptop unless its author was the token's name. That cured the marked test, and failed 12 others,
each of which sets up a suggestion under another name, as the documents allow. Honest laptops write other people's names too, by reading: in undoing a verdict, in moving or pasting suggested words,
in the fallback, and after a change of name with edits unsent. A refused edit holds up all that follow it, so that is worse than the bug.

**A second attempt** ([kept aside](../../experiments/vouching/README.md)) let a laptop write another's name only for a suggestion that its author had written before, which is all that those honest cases need.
The marked test passed, and of about 110 tests of comments and suggestions only three failed or hung. But a name is only an author and a minute, so Ben copied that of Ann's deletion onto other words, and they were saved as hers.
The owner has no text, and cannot tell that from a paste. Its list of names would also have had to outlast a takeover.

A cure needs signed suggestions, as remarks are, and readers that show the others as unverified.

**Test.** `TestAWriterSuggestsNothingInAnothersName` is expected to fail.
