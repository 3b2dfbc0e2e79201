# QS7: a change of place ended with 25 s in which neither archive was current

**Found by** the tester of the operator's tools, with 24 partitions on SeaweedFS.

**Cause.** After the changeover, every partition uploaded the generation's two names, which that server takes in turn. Each also listed all partitions one by one.

**Fix.** Only the first partition uploads those names, the first of them before the move. The listings go side by side.

**Test.** `TestAMoveUploadsEachOfItsGenerationsNamesOnce`.
