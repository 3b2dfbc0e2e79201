# RE4: the relay dropped a laptop that was reading steadily

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** At 400 kbit/s, a laptop with 24 books was disconnected every two minutes, and saved nothing in an hour.

**Cause.** The relay wrote its whole queue under one deadline. An owner, likewise, counted only sending a part as
progress, so it gave up an answer whose last window was still being read.

**Fix.** The relay writes 16 KiB at a time, each with its own deadline. An owner counts each 16 KiB that is acknowledged.
Answers also take turns ([RE1](RE1-many-books-never-catch-up.md)).

**Test.** `TestALaptopThatReadsSlowlyButSteadilyCatchesUp` in `client`: 5 min 42 s, on one connection.
