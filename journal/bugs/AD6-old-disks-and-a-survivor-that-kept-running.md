# AD6 (open): a node that kept running does not wait for the laptops that can show old disks

**How it shows.** One store node is cut off and keeps running. The other two restart with old disks, and the first takes the
partitions over. In two runs, 10 and 14 fallbacks followed, and deleted text returned, although laptops showed the loss within 100 ms.

**Likely cause.** The holds that were added for [AD5](AD5-an-uncommitted-cut-on-old-disks.md) and
[AD3](AD3-catching-up-from-old-disks.md) count from a process's first takeover. On this node they had long run out.

**A way to fix it,** not yet tried: count from each partition's takeover, at least after its group has had no majority.

**Test.** None yet. `make audit-calls CALLS=two-old` met it with seeds 44 and 45.
