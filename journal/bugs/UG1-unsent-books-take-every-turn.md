# UG1: books whose edits cannot be sent take every background turn

**Found by** a tester of SG2's fix, on real processes. That fix made it easy to reach.

**How it shows.** Ten full-size books had edits that the service refused, and somebody typed in another. An idle manuscript's pin did not move within 150 s. Before the fix it took 6 s.

**Cause.** Manuscripts with unsent edits are loaded first, and are due again after 30 s. Loads now go one at a time, so one of them is always due.

**Fix.** A manuscript whose last visit ended online with its edits still unsent takes turns with the idle ones (`rank`, in
web/internal/engine/visits.go). Edits that have not been tried yet still go first. Loads go one at a time, as SG2 needs.

On real processes, at a load of 160, the idle pin then moved after 92 s, once each book had had its first try.

**Cost.** While idle manuscripts are due, refused edits are tried half as often.

**Test.** `TestAnIdleManuscriptHasItsTurnAmongManyWhoseEditsCannotBeSent`, in web/internal/engine. It has the same order of turns, with many small books and a silent service.

**Attacked.** A tester read the order of turns, found no way to starve either kind, and ran the first case again on real processes: beside ten refused books, the idle pin moved after 70 s.
