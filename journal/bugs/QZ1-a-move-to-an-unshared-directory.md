# QZ1: a move to a directory that the nodes did not share gave up the old archive

**Found by** the tester of the operator's tools.

**How it showed.** The store changed over, and confirmed deletions that no archive had. No node's copy of the directory could be restored.

**Cause.** Since the fix for QS7, only the first partition names the new generation. The others filled their drafts without looking for that name, and a folder with no name counts as whole.

**Fix.** A partition makes a draft only where it can list the name. (To read it was not enough: one server reads, but does not list, under a doubled slash.) So the move never ends, the old archive stays current, and the status says why.

**Cost.** One request for each partition in a move.

**Test.** `TestNoDraftIsMadeInAPlaceThatTheNodesDoNotShare`.
