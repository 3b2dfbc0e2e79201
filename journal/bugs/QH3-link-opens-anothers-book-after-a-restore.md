# QH3: after a restore, a link opened somebody else's book of the same name

**Found by** the tester of the core.

**How it showed.** A restore lost Ann's `untitled`, and Cal made one. Ann's guest read and overwrote it. And during the recovery a link to a later book synced the restored, earlier one.

**Cause.** A book's id comes from the deletion before it, so every first book of a name has the same. And any link that was ahead of the store was let in, in case it had the only copy.

**Fix.** A link also has the position of its book's first entry, which no other history has. A link that is ahead may offer a state, but is answered only once its book is back.

**A failed guess (QK1, from the tester of the API).** A lost book that comes back by a merge has a new first entry. So at first a link also opened
a book that its sharer had joined. One remark of Ann's on Cal's book then let her guests in. The guess is deleted.

**Cost.** Such a book must be shared again, and its guests are told so. A link is about 60 bytes longer.

**Tests.** `TestAfterARestoreALinkOpensOnlyItsOwnBook`, `TestInARecoveryALinkReadsNoEarlierBookButBringsItsOwnBack`.
