# ED28: a schema's own `comment` or `deletion` mark could not be applied

**Found by** the outside reviewer of 1.0's editor and JavaScript package.

**How it showed.** The engine refused the one, and the binding took the other off.

**Cause.** They were stored under names that mean something else.

**Fix.** Such a mark is stored as `mark:NAME` (`names.ts`). What 1.0 stored under the plain name is still read.

**Test.** "a schema may have a mark of its own that is called…" in `web/test/editing.test.ts`.
