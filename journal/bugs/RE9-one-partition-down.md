# RE9: one partition that was down kept disconnecting laptops

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** A laptop that held one manuscript there never got a book of 2 MB from a sound partition.

**Cause.** A relay that cannot reach an owner says so after 4 s, and the laptop then tried another server, which ended
every other transfer. It cannot tell a relay that is cut off from a partition that is down.

**Fix.** While other manuscripts are catching up, the laptop only asks again for that one. It moves when they are done.

**Cost.** If the relay really is cut off from that one owner, that manuscript waits for the others.

**Test.** `TestAPartitionThatIsDownHoldsUpNoOther` in `client`.
