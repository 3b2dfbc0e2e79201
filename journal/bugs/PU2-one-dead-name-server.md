# PU2: one dead name server kept nodes out

**Found by** a tester who ran the nodes as pods do, by name.

**How it showed.** While the first of two name servers was down, a restarted node never rejoined, a new server never started, and no log said why.

**Cause.** The look-up was part of the second that a connection has. The resolver turns to the next name server only after five.

**Fix.** A look-up has its own time. That alone would not do, since a relay gives an owner up after 4 s, and its next dial would start from nothing.
So look-ups are shared and outlive their callers, and the last answer is used if a new one takes over 100 ms. A store node logs a name that it cannot find, once a minute.

**Cost.** A name's addresses are tried in turn, for a second each, and no longer two families side by side.

**Tests.** `TestNamesMayBeSlowOrStale`, `TestALookUpIsNoPartOfTheTimeToConnect`.
