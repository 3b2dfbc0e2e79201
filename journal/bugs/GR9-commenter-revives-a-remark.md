# GR9: a commenter brought back a deleted approval, as verified

**Found by** the tester of access and erasure.

**How it showed.** He typed Ann's old line into `novel/comments` again.

**Cause.** A signature held whoever added its line.

**Fix.** [The owner](../reviewing-commenters.md) refuses a commenter's push that makes a note with another subject's signature. The laptop then adds the words
without it, since after a restore it may have their only copy. Readers hide that copy once the signed one is back.

**Attacked.** Two more ways worked, and are closed. `retract` took any line as a rewording. And two halves of a line could be put around a remark of one's own, which was then deleted.

**Guests** share a subject, so the owner tells them apart by [their desks](../desks.md).

**Notes from before 1.3** name no desk, and at first counted as any guest's. Now they count as no guest's. So a guest can no longer move the highlight of a thread that they started before 1.3,
and what they left unsent then is saved unverified, with no highlight. No word is lost.

**Tests.** `TestACommenterBringsBackNobodysRemarkAsVerified`, `TestEachGuestOfALinkIsAPersonOfTheirOwn`. `TestAGuestBringsBackNoOtherGuestsRemarkOfRelease12`.
