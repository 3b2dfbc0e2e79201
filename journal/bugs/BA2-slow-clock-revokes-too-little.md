# BA2: a token in daily use escaped a revocation, if the server that took it had a slow clock

**Found by** somebody attacking the fix for AX1.

**How it showed.** `stet revoke --subject` reported success, and a token that had been served a moment before went on working. It was
enough that the token's date was after that server's time. The same happened with a minter that was one or two seconds fast.

**Cause.** AX1's fix noticed only tokens that came over two seconds before their date.

**Fix.** Order decides, and not clocks. A server remembers the newest token that it has been shown of each subject. A revocation that it
finds in the store was stored after its previous read began, so what it had been shown before that is older, whatever the dates say.
It revokes that at once, and adds a revocation with `amends` to the store. An amendment causes no further one.

**Tests.** `TestATokenInUseIsRevokedThoughTheRevokingServersClockIsSlow`, `TestATokenFromASlightlyFastClockIsRevokedWithItsSubject`.

**Cost.** A few words of a server's memory for each subject. Release 1.0 reads an amendment as an ordinary revocation.
