# NS12: a starved node kept all partitions if it was alone in the preferred zone

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** The node ran for 30 ms in each 280, led all 24 partitions, and edits waited half a second.

**Cause.** A preferred zone may be far away on purpose, so its nodes were compared only with each other. A lone one was compared with nobody.

**Fix.** It is slow if its usual round trip is over three times both the other nodes' and its own shortest, for 3 s. Distance is in every trip, and starving is not.

**Cost.** None. A lone preferred node that is both far and starved may have no short trip, and then still leads.

**Test.** `TestALonePreferredNodeLeadsIfItIsFarButNotIfItIsStarved`, in the simulator.

**What failed.** Subtracting the shortest trip. The jitter of a distant node then passed for starving, in one seed of ten.
