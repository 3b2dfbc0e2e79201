# TC2: a reading from before an erasure was stored after it

**Found by** a tester of the core, on real processes.

**How it showed.** While a long import was under way, a laptop deleted a sentence and an admin erased all versions. The import then stored its version from
before, with the sentence. So did a paused server that was saving a named version, which never expires.

**Cause.** Only the searches for large deletions looked for an erasure ([FI14](FI14-erased-text-came-back-in-a-version.md)). A request stored whatever it had read.

**Fix.** The rule is that no version is read from a text that lacks an edit which was saved before the erasure. The erasure counts itself, in the write that erases.
A request takes that count before it reads, and `Set.AddFrom`, through which every request's version goes, refuses one whose count is old. A named version is then
read again. An automatic one is left out, just as if it had been stored a moment sooner and erased, and the import or export goes on.
[TO2](TO2-erased-text-after-an-adoption.md) is the same rule for searches.

Comparing positions in the log was considered. A restored log may never reach the erasure's position, and would then get no versions at all.

**Test.** `TestAReadingFromBeforeAnErasureIsNotStoredAfterIt`, in internal/api.

**Cost.** One more read of the versions for each request that handles their text. A server of 1.0 does not look.

**Attacked.** A tester reran both cases on real processes, the long import and the paused server. No version had the sentence.
