# TK2: an early adoption hid a loss from a forgotten laptop

**Found by** a tester of the fix for [HA7](HA7-a-forgotten-laptop-cannot-tell-a-loss.md), on real processes.

**How it showed.** Old disks lost a word of Ben's, unnoticed. A backup was restored, and Ann's state adopted. Only then did days pass, and 132 laptops join and leave.
Ben returned, was told that the service could not tell, and his word was only in his copy.

**Cause.** The service began to keep the terms, and their note of adoptions, only once the ledger had forgotten one. By then the Adopt was cut away, so it counted as one that
might have brought Ben's place back. All the tests had the days pass first.

**Fix.** It also keeps them from a manuscript's first restore or loss on (`NeedsPast`), so they see every adoption.

**Test.** `TestAForgottenLaptopBringsItsWordsBackAfterAnEarlyAdoptionToo`, in client.

**Cost.** HA7's cost, about 7 bytes a term and a pass over a window's entries in each cut, begins sooner for a manuscript that has been restored.

**Attacked.** On real processes the case passes, and so do two restores with adoptions. A retired laptop brings no deleted word back. A tester found nothing.
