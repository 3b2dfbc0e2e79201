# RE3: a server with a slow clock made versions that had expired

**Found** by the tester of the core. Release 1.2 has it too, though [BV1](BV1-a-fast-clock-erased-versions.md) called it fixed.

**How it showed.** A wrong file was imported through a server that was 31 days slow. The stores' next sweep erased the version from before it.

**Cause.** Only store nodes compared clocks. A server dated versions by its own.

**Fix.** A server hears the nodes' clocks, and dates as they do. It announces none, or it could second a node's wrong clock.

**Cost.** A server that hears only a fast node dates its versions by that, so they are kept longer.

**Not covered.** Nodes announce every 10 s, so a server that has just started can go by its own clock for that long.

**Test.** `TestAServerThatIsBehindTheStoresMakesNoVersionThatHasExpired`.
