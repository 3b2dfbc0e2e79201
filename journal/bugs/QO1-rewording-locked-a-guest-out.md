# QO1: a guest who reworded a thread of release 1.2 could no longer change its highlight

**Found by** a tester of [the desks](../desks.md).

**Cause.** Rewording gives desks to a note that has none. The JavaScript client asked for the book's desk only when it started a thread.

**Fix.** It asks when it rewords too. That costs one query of the engine.

**Test.** The tester's case passes, run by hand. It needs a build of 1.2, so it is not in the project, and no test here covers this.
