# RE8: below 26 kbit/s a laptop never caught up

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** A book of 200 kB at 3 kB/s had not arrived after an hour and 163 connections.

**Cause.** Only a whole message shows that a server is alive. A part had 64 KiB, and a laptop waits at most 20 s.

**Fix.** Parts of answers and offers have 16 KiB, which laptops of 1.0 read too. The floor is now about 7 kbit/s.

**Cost.** Four times as many messages in a long answer.

**Test.** `TestALaptopCatchesUpOnAVerySlowLink` in `client`.
