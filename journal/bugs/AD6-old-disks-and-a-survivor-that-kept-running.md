# AD6: a node that outlived the others held neither cuts nor grants

**Found by** an independent auditor of the fixes, on real processes.

**How it showed.** As [AD5](AD5-an-uncommitted-cut-on-old-disks.md) and [AD3](AD3-catching-up-from-old-disks.md), in `two-old` seeds 44
and 45, after their fixes. Only the two nodes with old disks had been restarted, and the third took the partitions over.

**Cause.** The holds counted from the process's first takeover, which was long past.

**Fix.** They also count from any takeover before which a majority's worth of peers has returned from a silence, within 20 s
(`Node.MostJustReturned`). An ordinary failover holds nothing.

**Test.** `TestANodeThatOutlivesAnOutageHoldsItsCuts`. Both seeds then passed, once each.

**Cost and limits.** The holds also follow two restarts in quick succession, or a node's isolation. Peers that return over 20 s apart do not cause them.
