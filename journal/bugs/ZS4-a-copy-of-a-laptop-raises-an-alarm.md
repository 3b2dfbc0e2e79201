# ZS4: a copy of a laptop raises an alarm just after it has taken a new key

**Found by** the simulator: `make sim`, seed 54120 of the 100,000 with Raft. It has not been shown on real processes.

**How it shows.** Two copies of a laptop's disk run at once. One falls back, is told twice that the other has continued its stream, and is granted under a new key.
The service then refuses an edit, as its replica id "does not belong to this laptop", and the laptop raises an alarm. The run ends there, so what becomes of that edit is not known.

**Likely cause,** from the trace. An edit that was made under the old key is pushed under the new one.

**No fix was tried.** It was found last.

**Test.** `TestACopyOfALaptopThatTakesANewKeyRaisesNoAlarm` replays the seed, and is expected to fail. The simulator's check is unchanged.

**Closed in 1.2.** The cause was another: the network repeated a push of the old key after the laptop had greeted under its new one. Such a refusal now names its writer, and the laptop ignores one that has nothing in its outbox.
