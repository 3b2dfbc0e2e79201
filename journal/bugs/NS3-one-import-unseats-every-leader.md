# NS3: on thin links, one import unseated every owner

**Found by** the tester of the cluster under stress, on real processes with links of 50 Mbit/s.

**How it showed.** An import of 6 MB had no answer in 120 s. There were some 500 takeovers, and other books waited up to 10 s.

**Cause.** A record of 2 MiB took longer than the 600 ms after which followers stand, and its lane's heartbeats were behind it. The client also sent
it again after 300 ms, through a follower and so over the same links.

**Fix.** Bytes that keep arriving count as heartbeats, and the receiver tells the leader that they do (`long.go`). Meanwhile the leader repeats no long append, and
round trips do not count towards being slow. A client does not repeat a long request while the node says, at each tick, that it has it in hand. The case now has no takeover,
and other books wait 2 s at most.

**Cost.** If a running node's link to the leader loses a full record, that is sent again after 3.2 s, not 0.3 s. Requests under 64 KiB wait as before.
A link that brings under 64 KiB in a tick, about 5 Mbit/s to one peer, still counts as failed. Otherwise a leader with a crippled link would keep its partitions.

**Test.** `TestLongRecordsOnThinLinksUnseatNobody`. The simulator's links can now have a rate.

**What failed.** At first the client simply waited longer for a long request. A paused node then held it for 3.5 s (`TestALongRecordDoesNotWaitForASilentNode`).

**Not built.** With a connection of their own for heartbeats, a leader that loses only large packets would stay a leader. Smaller records would cost a
round trip and a sync each, and would only move the limit.
