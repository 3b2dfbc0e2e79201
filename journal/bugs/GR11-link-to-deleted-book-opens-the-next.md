# GR11: a link to a deleted book opened the next book of that name

**Found by** the tester of access and erasure.

**How it showed.** Ann shared `drafts/untitled`, which was deleted. Bob made a book of that name, and Ann's guest read and replaced it.

**Cause.** A link granted a name.

**Fix.** A link now carries its book's id from the ledger, which outlasts a discard (`auth.Book`). Links that are made from it inherit that.
The API checks it for each call about a manuscript, and for lists. The owner checks it for each message, and for the comments when a
channel opens. When a name gets another book, the channels of links are closed, and so are checked again. A link that is made before
its book is for the next one that is made.

A guest may show an old link and a new one on one connection. The new one shows the old one to be out of date, so that adds no rights.

After a restore a link may be for a later book than the store has. While the recovery lasts its laptop is let in, since it may hold the only copy.
So for that time it can read the earlier book too.

**Not chosen.** A deletion could record a revocation of the name's links. That would cover old links too. But it compares clocks, and every
server would keep a record of each deletion for ever.

**Links from before 1.3** name no book. At first only a deletion by 1.3 ended them, since nothing records whether such a link came before or after an earlier one. That left the doubt
to the guest's advantage. Now such a link opens only the first book of its name. One that was made for a later book stops working, as does one whose book 1.0 or 1.1 discarded, and has to be shared again.

**Cost.** Sharing, and a guest's calls, ask the book's owner once more. A link is about 70 bytes longer, and has the name once more.

**Tests.** `TestALinkOpensNoLaterBookOfItsName`, `TestAChannelThatOutlastsItsLinksBookReadsNoLaterOne`, `TestALinkThatNamesNoBookGoesOnWorking`, `TestALinkOfRelease12EndsWithItsBook`, `TestAnOldLinkOpensNoBookThatFollowsAnOldDeletion`.
