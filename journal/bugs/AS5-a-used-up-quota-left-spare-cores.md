# AS5: a node that had used up its quota reported spare cores

**Found by** the reader of what the code assumes of outside things. It has not been shown under a real quota, and nor has the fix.

**Cause.** The spare cores were bounded by GOMAXPROCS, which Go rounds up from the quota, and to at least 2. And the process's own usage leaves out its children.
So with a limit of one core, batching took a throttled node for roomy, and cuts borrowed cores.

**Fix.** The tightest quota is read from the control groups, with what that whole group has used.

**Cost.** One more small file is read five times a second, if there is a quota.

**Test.** `TestAQuotaThatIsUsedUpLeavesNoSpareCores`, on copies of those files.
