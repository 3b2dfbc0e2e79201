# UP3: `saved()` waited for what other tabs typed later

**Found by** the independent audit, on real processes, on a machine with a load of 400 to 500.

**How it showed.** A tab waited 123 s, until another tab that typed into the same manuscript was closed. Nothing was lost.

**Cause.** `saved()` waited for a moment at which the laptop had no unsaved edit. There is none while saving takes longer than the pauses in typing.
The audit's record does not prove that this was its wait, but a slow line shows the same.

**Fix.** The page tells the engine of each call, and the status says when the service has all that the laptop had made by then (web/internal/engine/saved.go).
It errs towards waiting: the call still waits for its own object's later edits, for every image, and, whenever the laptop has had to catch up, for all
that was made before that. An engine of 1.0, in another tab, ignores the message, and the page then waits as before.

**Cost.** One small message for each call that must wait. While another tab types, `status.state` need not be `saved` when the call resolves.

**Tests.** web/test/saved.test.ts.

**Attacked.** A tester called `saved()` 240 times on real processes while another tab typed, and cut the line as each call resolved. The service always had all that was due.
Under Node that was with dropped lines, cuts and restarts of the client. In a browser the leading tab, at times one of 1.0, was closed during the wait. Restores and fallbacks were only read.
