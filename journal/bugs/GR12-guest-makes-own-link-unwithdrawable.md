# GR12 (KN152): a guest kept the sharer from withdrawing any link

**Found by** the tester of access and erasure.

**How it showed.** A guest passed a link on and withdrew that, 200 times. The sharer's first withdrawal then got 429.

**Cause.** A person and all their guests had one budget. There is a budget because every server and laptop keeps each revocation.

**Fix.** The first sharer is never refused. Beyond 200 in 30 days, a server takes one such withdrawal a second. A guest's withdrawal
records which of the sharer's links it came through, and each of those has its own 200.

**Cost.** Somebody with a token of their own can now lengthen the list of revocations without bound, until an operator revokes them.
Guests keep a limit for the links that they pass on, since they are anonymous. The sharer can withdraw those for them.

**Test.** `TestNobodyKeepsASharerFromWithdrawingALink`.

**An attempt at the rest, undone.** Guests were paced as sharers are, and never refused. That works. But anybody with a public link could then add 86,400 revocations
a day at each server, and fill the queue in which sharers wait. Records cannot be dropped when their links expire, since certificates outlast those.
`TestAGuestCanWithdrawEveryLinkThatItHasMade` is expected to fail.
