# TM4: a store node could exit without a word

**Found by** reading every way in which `stet store` exits. A tester of the fixes to the store and the servers had once seen a process gone, with nothing in its log.

**Cause.** A SIGTERM or SIGINT that came before the node served ended it silently. So would any error that wrapped a cancellation, with the status 0, though none is known to.
Every other error is printed, and so is a panic. Whether this is what the tester saw is not known: a kill from outside was not ruled out, and leaves no word either.

**Fix.** The node logs `stopped`, with the signal. Without a signal, a cancellation is an error like any other.

**Test.** `TestAStoreNodeThatIsStoppedBeforeItIsReadySaysWhy`, in internal/e2e.

**Cost.** One line in the log.

**Attacked.** On real processes; nothing was found. SIGTERM and SIGINT are logged, with the status 0, before and after the node serves. So is SIGTERM while it waits to join. A folder that is in use still gives an error and the status 1.
