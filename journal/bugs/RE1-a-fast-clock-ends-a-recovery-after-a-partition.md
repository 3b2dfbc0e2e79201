# RE1: a fast clock ended a recovery after a partition

**Found** by the tester of the core.

**How it showed.** During a loss's recovery, a node whose clock was 30 days fast was cut off for 65 s. When it came back it ended the recovery
for all. A saved deletion was then undone, and its paragraph doubled.

**Cause.** A node forgot the others' clocks after a minute, and then believed its own. Its first commit came before the next announcement.

**Fix.** An announcement gives way only to a newer one. A node that hears nobody goes on from the last, by its monotonic clock.
The other option was to end nothing while nobody is heard. The last node of a cluster that has shrunk would then never erase a version.

**Not covered.** A node that starts while it is cut off believes its own clock after 20 s, until it hears another.

**Test.** `TestANodeThatIsCutOffDoesNotComeToBelieveItsFastClock`.
