# A remark signs where it was written

## The problem

[The owner](reviewing-commenters.md) judged a commenter's remarks by their token's subject. But guests share one (GR9), and a laptop's can change while it has unsent remarks (QK4).

## Options

The last two were built. Neither was timed.

1. **A connection proves that it has the signing key.** That is exact. But the page has the keys, one for each subject, and the engine has the connection.
2. **A note signs its laptop's id.** It passed the tests of both bugs. But a commenter takes a new id after a restore, so by reading a guest's own remarks would come back unverified.
3. **A note signs its laptop's desk:** a digest of the half of its key that it now keeps. This was chosen. The owner has the key from the hello, and verifies
   no signature, since a note with another desk put in is unverified to every reader. A key is for one manuscript, so a thread's first note names the desk in the book too, for its highlight.
   A guest's desk in the API is a digest of their token.

## Cost

A note is up to 36 bytes longer, which repeat. Whoever has a laptop can bring back the remarks that were written on it. A guest whose laptop has forgotten a book
can still reword and delete their threads, but not move the highlights. If only another guest's fallback brings a remark back after a restore, it is unverified.
