# ST11: adding a removed node's address again deadlocked that node

**Found by** the outside reviewer of 1.0's store.

**How it showed.** It hung, `/readyz` included.

**Cause.** Two ids had its address, and it dialled itself while it held its lock.

**Fix.** A node never dials its own address. `stet nodes add` refuses the address while the old node has replicas. A node whose address
has a newer id says so in `/readyz`; it does not exit, since it may hold the only copy of something.

**Test.** `TestAnAddressCanBeAddedAgain`.
