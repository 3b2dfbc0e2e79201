# SU4: a replica gave up the copy that it had just taken

**Found by** the simulator.

**How it showed.** In the simulator, a node restarted just as its group left the first history. It copied the group, and then took a late
offer of the same copy for a sign that its log had diverged. Nothing was lost, but it kept its files, with text that was due to be erased.

**Cause.** The copy ended with an entry of the earlier history, and only an empty replica noted that it agreed with the new one.

**Fix.** Any replica notes that when it installs a copy. A copy is begun again if an offer of another history comes meanwhile.

**Test.** Seed 21 of `TestADiskFromBeforeARestoreOfRelease1DoesNotWin`, since BS4's fix.

**Cost.** None.
