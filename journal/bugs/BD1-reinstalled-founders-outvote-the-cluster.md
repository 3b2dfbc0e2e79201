# BD1: a server that starts can take reinstalled founders for the cluster

**Found by** somebody attacking the fix for BS6.

**How it showed.** All the founders were removed, and later started with empty disks, so they founded another cluster. A server that started
with them in `--stores` read every log as empty, and its edits were confirmed there. It did so even if a real node in that list answered too,
and it went on for good after the real cluster had reached the founders.

**Cause.** `Dial` returned as soon as most addresses agreed. A disowned node refused only new clients.

**Fix (BD1).** `Dial` waits a second for the addresses that the leading cluster does not know. If one is of an older cluster that has removed the
others, it fails, and names both. With founders of 1.0 it gets the real layout, and so doubts them. A node stops serving all clients while
an older cluster that has a leader calls it as removed. Without a leader the caller may be one disk from before a restore, which must stop nobody.

**Tests.** `TestDialBelievesMostOfTheAddresses`, `TestReinstalledFoundersStopServingOnceTheirClusterReachesThem`.

**Cost.** A second at a start, if `--stores` has a silent address that the cluster does not know. Two bytes in a node's status every 5 s,
which 1.0 ignores. A cluster that is restored onto nodes which a running one has removed does not serve until that one is stopped.

What this left has [its own page](BD2-a-server-that-reaches-only-reinstalled-founders.md).
