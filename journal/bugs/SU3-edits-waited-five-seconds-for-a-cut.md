# SU3: after a node's first takeover, edits that needed a cut waited 5 s

**Found by** somebody reading the code, whose role is not recorded.

**How it showed.** By reading. The target for a stall is 3 s, and a first takeover may be a plain failover.

**Cause.** AD5's hold treated a cut that edits wait for like one that an operator asks for.

**Fix.** All that edits wait for has one hold, `holdsEdits`: 2 s, and none in a failover.

**Test.** `TestEditsThatNeedACutAreHeldNoLongerThanOthers`.

**Cost.** After old disks, laptops have 3 s less to show the loss before a full manuscript is cut.
