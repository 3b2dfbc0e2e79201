# BD1, BD2: a server that starts can take reinstalled founders for the cluster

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

**Still open (BD2).** No real node answers the server within that second, and none has reached the founders yet. The real cluster calls them every 5 s.
`TestANewServerThatReachesOnlyReinstalledFoundersGetsNoAnswer` is marked as expected to fail.

**Why no fix is possible.** Take a first installation: three empty disks, their commands, and a server, perhaps with spares in `--stores` that are
not up. It must come to serve an empty store. Now take the same commands years later, with the real cluster cut off. The founders and the server
have no disk but an empty one, and receive the same bytes, so they do the same. Waiting longer only asks for a longer cut. The one bit that differs must
come from the operator: a command that founds a cluster, or its id in each server's flags. If that is required, no command line of 1.0 starts a cluster
any more. If it is optional, it protects only those who change their servers' flags, and they are already safe once they take removed nodes out of `--stores`.
