# HA2: a late laptop dropped saved edits that old disks had lost

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Ben joined and wrote. The store went back to before that, unnoticed, and others worked on for days. When Ben returned, his laptop took
the service's text. His saved words were gone, with no notice and no copy.

**Cause.** As in [HA1](HA1-an-adoption-dropped-what-old-disks-had-saved.md), the log had forgotten the term at Ben's index, so it seemed to descend from his
state. It had no row for him, which he took to mean that he had been retired long ago.

**Fix.** Where the term is forgotten, a laptop compares the members' rows (`Ledger.MayContain`), and falls back if the log lacks anybody's edits. A reader keeps a copy.
If 128 laptops have joined since, a row may truly have been forgotten, and the ledgers are the same either way. Bringing the text back would then
undo co-editors' deletions, so a laptop that had edited only keeps a copy, and tells its user.

**Tests.** `TestALaptopBringsBackWhatOldDisksLostDaysAgo`, `TestALaptopThatMayHaveBeenForgottenKeepsACopy` and
`TestALaptopWhosePlaceIsForgottenBringsNoDeletedTextBack`, in client.

**Cost.** A laptop that was retired and forgotten gives that notice, though nothing was lost. Laptops of 1.0 do not compare the rows.

**Attacked.** Random histories that lose nothing found [CB2](CB2-a-log-seemed-to-lack-its-own-past.md). A reader, a writer with a pin, and one whose pin expired before
any edit come back without a notice, though all terms and rows are forgotten (`TestLaptopsThatWereOnlyAwayDoNotFallBack`).
