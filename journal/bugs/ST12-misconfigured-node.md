# ST12: a misconfigured node captured every server that started

**Found by** the outside reviewer of 1.0's store.

**How it showed.** The server hung, or read every manuscript as empty.

**Cause.** A client kept the first layout that any node sent.

**Fix.** `datanode.Dial` asks every address, and takes the cluster that most belong to. It fails on a tie, and does not believe a lone
node that knows none of the other addresses. A node that has not agreed on an id with its peers gives no layout, and writes nothing.

**Test.** `TestAMisconfiguredNodeTakesNoPart`, `TestDialBelievesMostOfTheAddresses`.

**Cost and limits.** A second more to start, if half of the addresses are silent.
