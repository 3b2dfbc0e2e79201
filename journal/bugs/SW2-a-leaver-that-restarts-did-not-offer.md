# SW2: a laptop that restarted while leaving did not offer its state

**Found by** an earlier reader of the code. It had no case.

**How it showed.** Its Leave waited for the archive. It reconnected, and restarted. After a restore it waited as a reader does, with text that it alone held.

**Cause.** A leaving laptop confirms no grant. On a start it counted as holding its cut only while its row was released, and the new grant had ended that.

**Fix.** It does whenever its row holds no cut.

**Cost.** None.

**Test.** `TestALaptopThatRestartsWhileLeavingOffersItsState`. Two stories that were written by hand passed; restarting at every step found it in 4 of 50.
