# BS5: removed founders that were reinstalled with release 1.0 took over an upgraded cluster

**Found by** somebody attacking the fix for ST2, in the simulator.

**How it showed.** In the simulator, confirmed records were gone in 2 seeds of 30, and no loss was reported.

**Cause.** Such founders make up no id, so ST2's fix does not apply if 1.0 founded the cluster. The real members answered their leader
with the real term, and it was then elected in a higher one.

**Fix.** The real groups are in a later range of terms (BS1). A replica ignores a message of an earlier range from a node that is no member.

**Test.** `TestRemovedFoundersThatReturnWithRelease1DoNoHarm`.

**Cost and limits.** It needs three replicas or more, as BS1 does. Such founders can still answer a server: see BS6.
