# TE2: uncommenting during a recovery took honest comments off

**Found by** a developer, from a lead of a tester of the operator's tools.

**How it showed.** In a recovery, a book had a comment's anchor and did not yet have its thread. `stet uncomment` took the anchor off, and the thread
would have come back to no place in the text.

**Cause.** The book and its comments are two manuscripts, which different laptops may bring back on different days. The command took
a thread that was missing for one that had never been written.

**Fix.** Nothing can tell those apart until the recovery is over. So the request gets 409 while either manuscript is in one, and says how to go on:
end that manuscript's recovery, or give `--all`.

**Test.** `TestUncommentingWaitsForTheThreadsThatARecoveryMayBring`, in internal/api.

**Cost.** That wait, or that extra command.

**Attacked.** After a real restore it refused whether or not the comments existed, also for a new book and after a kill of every process. `--all` and both ways of ending
the recovery let it through, and a thread that a laptop had brought back kept its anchor.
