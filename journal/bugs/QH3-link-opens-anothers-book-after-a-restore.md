# QH3: after a restore, a link opened somebody else's book of the same name

**Found by** the tester of the core.

**How it showed.** A restore lost Ann's `untitled`, and Cal made one. Ann's guest read and overwrote it. And during the recovery a link to a later book synced the restored, earlier one.

**Cause.** A book's id comes from the deletion before it, so every first book of a name has the same. And any link that was ahead of the store was let in, in case it had the only copy.

**Fix.** A link also has the position of its book's first entry, which no other history has. A link that is ahead may offer a state, but is answered only once its book is back.

**The guess that is left.** A lost book that comes back by a merge has a new first entry. So a link still opens a book of its id that has no edits, or that a laptop of its sharer or their guests has joined.

**Cost.** Otherwise such a book must be shared again. A link is about 60 bytes longer.

**Tests.** `TestAfterARestoreALinkOpensOnlyItsSharersBook`, `TestInARecoveryALinkReadsNoEarlierBookButBringsItsOwnBack`.
