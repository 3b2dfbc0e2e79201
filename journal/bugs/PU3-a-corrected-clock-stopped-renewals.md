# PU3: after a fast clock was put right, no token was asked for

**How it showed.** A laptop's clock was two hours fast, and was corrected. `getToken` was not called again for two hours, and nothing was saved.

**Cause.** The earliest time for the next attempt was a date.

**Fix.** Pauses between attempts, and how long a refusal counts, go by `performance.now`. Dates are only compared with a token's.

**Left as a date.** A call's key is forgotten after a day. `performance.now` can stand still while a laptop sleeps, and a clock that is set back only keeps a key for longer.

**Test.** `web/test/renewal.test.ts`.
