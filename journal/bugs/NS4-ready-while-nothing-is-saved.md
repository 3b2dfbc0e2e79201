# NS4: servers were ready, and the status healthy, while nothing could be saved

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** A firewall passed only the first port of the store nodes. No edit was saved, but `stet status` and every `/readyz` succeeded.

**Cause.** Both went by announcements, which use the first port. Nothing asked whether a server reaches the owners.

**Fix.** Each node that owns anything announces that once a second, and each server answers with a ping to its second port. After two misses the server complains,
so that a node which nobody reaches steps aside. After five, its `/readyz` fails, and `stet status` fails and names the owners.

Two simpler rules were rejected, by reasoning. Judging by the routes that laptops use would flap: once a proxy has taken the laptops away, nothing fails.
Demanding an answer for every partition would take all servers out of the proxy when one group has no majority, though the other books could be saved.

**Cost.** One more connection, and an announcement and a ping each second, for each pair of server and owner. A server that has just started counts as ready until it has missed five.

**Test.** `TestARelayWithoutLaptopsKnowsWhichOwnersItReaches`, `TestAnnouncementsThatComeTogetherCountAsOne` and `TestTheStatusNamesAnOwnerThatAServerCannotReach`.
