# BD4: going back to 1.0 stopped a cluster that has more nodes than replicas

**Found by** somebody attacking the fix for BS6.

**How it showed.** Store nodes were taken back one by one, as the guide says. Once all the members of some group were on 1.0, the remaining nodes could not
use that group. If it held the settings, they took over no partition.

**Cause.** Since BS6's fix, a client believes a node that has gone back only if another names it. Only a group's members named anybody. Servers go back
first, but each store node has a client too.

**Fix.** A node that lacks a group asks its peers of 1.0 for their reports, and names one that has just shown a replica in the later history, which
reinstalled founders never reach. While its own groups are still in the first, it names one that its layout lists (`findHolder` in `raftstore/upgrade.go`).

**Tests.** `TestTheLastUpgradedNodeReachesGroupsThatHaveGoneBackToRelease1`. With `-previous` and a real 1.0: `TestAfterAnUpgradeTheWayBackIsOpen`.

**Cost.** In a cluster with both releases, at most ten such questions a second for each group, and a round trip more for such requests.
