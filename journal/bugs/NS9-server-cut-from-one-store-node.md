# NS9: a server that could not reach one store node said that it was ready

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** With one link cut, that server saved nothing in the node's books, and a proxy would have kept sending it laptops.

**Cause.** Its readiness ignored the owners. The node does not step aside while another server gets through.

**Fix.** That of [NS4](NS4-ready-while-nothing-is-saved.md). The server fails `/readyz`, but still serves the books that it can reach.

**Cost.** A laptop that knows only that server, with no proxy between, still waits until the link is mended.

**Test.** Those of NS4.
