# SX4: two adoptions made a laptop give up its key, whose pin stayed

**Found by** the simulator.

**How it showed.** In one of 10,000 simulated runs with `-dense` (seed 9893, at the time), a pin stayed for good, and with it deleted text.

**Cause.** A laptop that finds its stream forked twice takes that for a copy of its disk which is still in use. It leaves the key and its pin to that copy.
But each adoption can fork a stream, by bringing back what the laptop itself wrote on another branch.

**Fix.** A fork that comes with a restore or an adoption does not count. A real copy forks the stream again afterwards.

**Test.** The story `recovery-takes-no-laptop-for-its-own-copy`.
