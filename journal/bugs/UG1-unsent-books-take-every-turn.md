# UG1 (open): books whose edits cannot be sent take every background turn

**Found by** a tester of SG2's fix, on real processes. That fix made it easy to reach.

**How it shows.** Ten full-size books had edits that the service refused, and somebody typed in another. An idle manuscript's pin did not move within 150 s. Before the fix it took 6 s.

**Cause.** Manuscripts with unsent edits are loaded first, and are due again after 30 s. Loads now go one at a time, so one of them is always due.

**Tried.** No fix yet. Giving an overdue idle manuscript every other turn should do. SG2's fix stays, since that bug stopped the engine.

**Test.** `TestAnIdleManuscriptHasItsTurnAmongManyWhoseEditsCannotBeSent`, in web/internal/engine. It is expected to fail. It shows the same order of turns with many small books and a silent service.
