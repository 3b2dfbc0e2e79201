# TM1: one founder's wrong `--peers` misled every running server

**Found by** a tester of the fixes to the store and the servers, on real processes.

**How it showed.** A founder was restarted with wrong addresses for the two others. Running servers took those, and kept them after it was switched off.
`stet status` said that nobody owned any partition, and a server with only that founder in `--stores` answered nothing.

**Cause.** The fix of [TO3](TO3-servers-kept-a-founders-old-address.md) had a client take the addresses from whichever node it had last connected to.

**Fix.** A client takes a layout of its own version only in a frame of a new kind. A node sends that once for each connection and version, when a majority of the nodes
is running with the same founders' addresses, which it knows from their hellos. To ask only that the node lead a group would not do: with one wrong address it still can.

**Tests.** `TestAFounderWithWrongAddressesMisleadsNoClient`, with one wrong address and with two, and TO3's, both in internal/store/datanode.

**Cost.** One small frame for each connection and layout, which 1.0 ignores. Servers learn a new address only once most nodes have it.

**Attacked.** On real processes; nothing was found. The first case passes, and so does TO3's, also with restarts one by one. Servers kept answering beside a wrong founder when one restarted with that founder first in `--stores`,
when a node was added, when the two other founders were of 1.0, and when a server was.
