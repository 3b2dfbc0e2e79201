# UD3: a reader whose line drops just after its refusal misses a promotion (open)

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it shows.** The line drops between the refusal of a grant and catching up as a reader, and the access hook then says `write`. The JavaScript client comes back
read-only. By the code, its next connection mends that. Nothing is lost.

**Cause.** `askToWriteAgain` (web/internal/engine/access.go) goes from `demoted` to `interrupted` only on a refusal, not when the session ends.

**What was tried.** No fix. It must tell a dropped line from the laptop's own change to reading, or readers would ask without end. It was found too late for anybody to attack that.

**Test.** Marked UD3, in web/test/promotion.test.ts.
