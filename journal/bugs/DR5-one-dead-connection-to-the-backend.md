# DR5: one dead connection stopped the hook, webhooks and new keys

**Found by** the tester of outside systems.

**How it showed.** A proxy stopped passing open connections to an HTTPS backend. For over 120 s Stet opened no new one.

**Cause.** Go's default transport sends everything over one HTTP/2 connection, and a timeout resets only its stream.

**Fix.** `tcp.HTTPTransport` speaks HTTP/1.1, where a request that times out closes its connection. The hooks and the provider share it. HTTP/2 with pings was the other way; it needs two more timers, and was not built.

**Cost.** A connection for each request that is under way, up to 64 for a hook. Each idle one that has died costs one request its timeout.

**Test.** `TestARequestThatTimesOutGivesUpItsConnection`.
