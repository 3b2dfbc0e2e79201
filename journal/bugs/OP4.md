# OP4: a revocation with a key was never stored again, once the store had lost it

**Found by** the tester of the operator's tools.

**How it showed.** The stores started on old disks while a server kept running. That server went on refusing a revoked link and listed it, but never gave the revocation back to the store.
It spun on a third of a core, and after its restart the link worked. `stet revoke` always sends a key, so all of its revocations were exposed. This came with release 1.4's keys.

**Cause.** A keyed call counts once, and "it has been made" was judged by the server's memory, which still had what the log had lost. The same check also skipped a server's own amendments of a keyed revocation.

**Fix.** Only a caller's repeat is checked, and only against what the log has. It cost nothing.

**Test.** `TestARunningServerGivesBackARevocationThatHadAKey`.
