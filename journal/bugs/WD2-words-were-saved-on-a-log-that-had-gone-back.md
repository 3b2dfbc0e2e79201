# WD2: after a second loss, words were saved on a log that did not match its file

**Found by** a developer who asked which code ignores a manuscript's own recovery id, with a test on a real server.

**How it showed.** During a recovery, a partition's log went back and a manuscript's file did not. The loss was reported. Ben typed, and was told that it was saved. The owner then read the file,
and went on from that, without his word. Only his laptop could bring it back.

**Cause.** After a loss, a takeover compares each manuscript's log with its file. It left out those that had begun the recovery already. But a second loss keeps the recovery's id
([TO7](TO7-a-loss-within-a-recovery-kept-its-date.md)), so they were never compared again, whether or not they had an id of their own.

**Fix.** Every takeover in such a recovery compares them all. A damaged file does not stop the partition there.

**Test.** `TestASecondLossTakesNoWordsThatAreSavedAfterIt`, in client.

**Cost.** One read for each manuscript in the partition's log, at each of those takeovers.

**Attacked,** for honest users only. In random stories on real processes, with second losses and with store nodes killed during a recovery, no manuscript was reloaded needlessly.
A log that goes back without its file, and partitions with thousands of books, were not tried.
