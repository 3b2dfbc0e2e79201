# PU1: store nodes that came back on each other's addresses stayed down

**Found by** a tester who ran the nodes as pods do, by name.

**How it showed.** All three restarted, and for 8 s each name led to another of them. Ninety seconds after the names were right, nothing was saved.

**Cause.** A node kept a connection that was meant for another open, and ignored it. The caller looks a name up only when it has no connection.

**Fix.** The node closes such a connection after 3 s. A node also tells each client which it is, and the client hangs up after 3 s if the address is another member's.
Closing at once would cost a handshake every tick, and a node learns of a displaced member only by listening to it.

**Cost.** A refusal would be logged at each redial, so each is now logged once a minute.

**Test.** `TestNodesThatComeBackOnEachOthersAddressesAreDialedAgain`.
