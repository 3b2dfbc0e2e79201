# SY27: one store node's wrong clock ended recoveries and expired pins

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** Found by reading. Neither can be undone.

**Cause.** An owner compared its own clock with a stored time.

**Fix.** Store nodes announce the time. An owner ends things only by a time that one other clock has reached, and dates pins no
earlier than another would (`server/clocks.go`). A node that hears nobody waits 20 s, and then believes itself, as it must when
alone or among nodes of 1.0.

**Tests.** `TestOneWrongClockEndsNoRecoveryAndDatesNoPinEarly`.

**Cost.** A small message from each store node every 10 s. Two clocks that are wrong alike are still believed.

**Attacked.** Adding a version still erased others by one clock (BV1).
