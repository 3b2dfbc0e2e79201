# UD3: a reader whose line drops just after its refusal misses a promotion

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it shows.** The line drops between the refusal of a grant and catching up as a reader, and the access hook then says `write`. The JavaScript client comes back
read-only. By the code, its next connection mends that. Nothing is lost.

**Cause.** `askToWriteAgain` (web/internal/engine/access.go) guessed from the laptop's phases whether a session had ended, and missed one that ended before it had caught up.

**Fix.** What the service allows on a channel never changes. So the engine notes on which channel it was refused (`Laptop.Session`), and a reader
that follows on any other asks for a grant. That replaces the four states.

**Test.** "a reader whose line drops just after its refusal can be promoted", in web/test/promotion.test.ts.

**Attacked.** Readers that went through up to three levels on real processes were promoted within `--access-ttl`, and did not keep asking. The test fails without the fix.
Its limit rose from 8 s to 60 s, so it no longer checks how soon. It passed twice with 8 s.
