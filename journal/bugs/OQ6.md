# OQ6: a laptop with a book in the trash was never back

**Found by** the tester of the operator's tools.

**How it showed.** `stet recovery` listed a connected laptop as away, so the operator waited for it.

**Cause.** A laptop counts as back by its grant, and the trash refused it before that.

**Fix.** In a recovery the owner renews its pin, once, and then refuses.

**Cost.** One entry for each such laptop.

**Test.** `TestALaptopThatTheTrashRefusesCountsAsBack`.
