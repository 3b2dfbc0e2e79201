# CB4: a sound state was taken for another cluster's, and deleted text came back

**Found by** somebody attacking the fix for BD2.

**How it showed.** A copy of a laptop's disk stopped in the middle of a delivery, at an edit of the original's, and went offline. It came back after it had been
retired and forgotten. It fell back as after a loss, and added every paragraph that had been deleted or changed meanwhile.

**Cause.** It held the MAC of the delivery's end, which does not fit its own ledger. [BD2](BD2-a-server-that-reaches-only-reinstalled-founders.md)'s fix took
that for another cluster's MAC.

**Fix.** A laptop asks whose its MAC is only if that is of the place at which it stands. Otherwise it keeps a copy and says so, as in
[HA2](HA2-a-late-laptop-dropped-what-old-disks-had-lost.md).

**Test.** `TestAForgottenLaptopThatStoppedShortOfItsMACBringsNoDeletedTextBack`, in replica.
