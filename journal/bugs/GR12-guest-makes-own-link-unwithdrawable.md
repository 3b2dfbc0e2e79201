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

**The guests' part, fixed.** The limit was on the wrong call. Refusing a withdrawal leaves a link open, and refusing to make one harms nobody, since a guest can pass on their own.
So the store counts the links that the guests of each link make, and no withdrawal is refused. Those can be no more than the links.

| option | revocations that one public link can add in 30 days | a withdrawal is refused |
| --- | --: | --- |
| Limit withdrawals | 200 | yes |
| Pace them | 2,592,000 at each server | no |
| The 201st withdraws all that were passed on (not built) | 201 | no, but any guest could shut out the others |
| **Limit the making** | 1,000 | no |

It is 1,000 and not 200, since the Share dialog makes a link whenever it is opened or changed.

**Cost.** A write to the store for each link that a guest makes, and one small log for each link that is passed on. A hostile guest can use up the others' 1,000.
The count is in no backup, and links that guests made before 1.3 were never counted.

**Test.** `TestAGuestCanWithdrawEveryLinkThatItHasMade`. `TestNobodyKeepsASharerFromWithdrawingALink` no longer expects a guest's 201st withdrawal to be refused.

**The sharers' part, fixed** in the same way. A subject without `admin` on the book may make 10,000 links in 30 days. A backend that shares one with each of its readers needs `admin`, which can do worse anyway.
All of one sharer's guests together have another 10,000. At first they did not, so a reader who was her own guest could make 1,000 from each of her links.

| option | why not |
| --- | --- |
| Refuse new links after many withdrawals | Links cost nothing to make beforehand. |
| After many withdrawals, revoke all of the sharer's links at once | One busy month would shut out all of a backend's readers. |

That costs a write to the store for each such link. `TestOneSharerCannotLengthenTheRevocationsWithoutBound` used to expect 205 withdrawals to leave 200 records, which no cure can do. It now checks the bound on making.
