# QJ7: a node died with its log's reader

**Found by** the tester of the operator's tools.

**How it showed.** After `stet server 2>&1 | shipper` had lost its shipper, the next log line ended the server.

**Cause.** Go ends a program that writes to a broken pipe on descriptor 2, unless it handles SIGPIPE.

**Fix.** The commands that serve handle it. Other commands still end, as a pipeline expects.

**Cost.** The lines are lost, revocations among them.

**Test.** `TestANodeOutlivesItsLogsReader`.
