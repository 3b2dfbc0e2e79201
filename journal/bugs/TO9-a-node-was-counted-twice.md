# TO9: a node was counted again under another name

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A dead node was replaced by an address that led to one of the living two. `stet nodes remove --wait` and `stet status` succeeded, with three
ready nodes, though there were two copies.

**Cause.** A survey believed whoever answered at an address.

**Fix.** A node's status has its id. If the layout has that node at another address, the survey counts no replicas and reports which node it has reached.
Removing the wrong address undoes the mistake.

**Test.** `TestANodeIsNotCountedAgainUnderAnotherName`, in internal/store/datanode.

**Cost.** A few bytes in a status. A node of 1.0 gives no id, and is still believed.

**Attacked.** On real processes. Another name of a running node, or of one that was joining, was reported, and `--wait` did not succeed until it was removed. Such a name in `--stores`, and an address
that was used again, raised no false alarm. Nothing was found.
