# X26: in a recovery, a commenter can offer other comments than they read (open)

**Found by** the tester of access and erasure, as a lead from reading.

**How it shows.** A forged state of `NAME/comments`, with words deleted, is adopted from a session that may only add.

**Cause.** The service attests a ledger, but not the words, which it never has in memory. A writer can do the same to a book, but may edit that anyway.

**Tried.** Commenters were made to offer nothing, as for the book itself. Then an honest one who had the only copy took the fallback:
a "Yes." that Ann had deleted came back as verified, and her "No." as unverified. That needs no attacker, so it was undone.
`TestACommentersLaptopBringsBackTheRemarksThatARestoreLost` tells that story.

The service cannot tell a deletion that it has lost from one that is forged. A cure needs the attestation to cover the words.

**Test.** `TestACommenterOffersOnlyTheWordsThatTheyHaveRead` is expected to fail.
