# TO3: running servers kept a founder's old address

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After the documented change of a founder's address, `stet status` failed until the servers were restarted, and called a sound node dead.

**Cause.** `--peers` changes the layout's addresses, but not its version. A client was sent only newer versions.

**Fix.** A node sends its layout once on every connection, and a client takes one that is not older than its own. The founders have restarted, so the connections are new.

**Test.** `TestARunningClientLearnsAFoundersNewAddress`, in internal/store/datanode.

**Cost.** One small frame for each connection. A server of 1.0 ignores it.

**Attacked.** On real processes. The first case passes, and so do restarts one by one, with the moved founder first or last. But the fix caused [TM1](TM1-one-founders-wrong-peers-misled-the-servers.md): a founder that was restarted with
wrong addresses in `--peers` gave them to every running server. They kept them after it was switched off, and one with a single address in `--stores` answered nothing. Before the fix that did no harm. Now only addresses that most nodes agree on are taken.
