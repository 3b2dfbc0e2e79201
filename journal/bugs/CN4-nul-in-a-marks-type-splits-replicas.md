# CN4: a NUL in a mark's type read differently on two laptops

**Found by** the tester of connectors.

**How it showed.** One had `strike`, and the other `strike\0`.

**Cause.** JavaScript joined a type and a name with NUL.

**Fix.** The separator has half of a surrogate pair, which UTF-8 cannot.

**Cost.** None.

**Test.** `web/test/jams.test.ts`.
