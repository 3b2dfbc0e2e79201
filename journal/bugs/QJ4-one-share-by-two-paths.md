# QJ4: nodes that mount a share at different paths stopped archiving

**Found by** the tester of the operator's tools. The first fix for OT11 had caused it.

**How it showed.** After the upgrade from 1.2, each node opened the first one's path.

**Cause.** Places were compared as strings.

**Fix.** A node that hears another spelling puts an object with a random name in its place. Whoever finds that has the same place, and goes on using its own path.

**Cost.** While spellings differ and are not matched, a few requests a second.

**Test.** `TestNodesMayKnowOnePlaceByTwoPaths`.
