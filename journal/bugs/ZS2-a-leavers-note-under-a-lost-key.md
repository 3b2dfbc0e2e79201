# ZS2: a laptop that has left keeps its pin, if the store goes back to another key (open)

**Found by** the simulator: `make sim`, seed 6562 of the 20,000 rollbacks with Raft. It has not been shown on real processes.

**How it shows.** The store goes back to before its first record, and so makes a new key. A laptop leaves. The store then goes back to a copy from its first life, in which that laptop has a pin.
The pin stays until an operator retires it. No edit is lost.

**Cause,** from the trace. The laptop repeats its note of leaving, but that is sealed with the second key, and the store has the first again. Another laptop, which had left under the first key, was released.

**No fix was tried.** It was found last. The seal is what stops anybody from releasing another's pin, and the store has nothing left with which to check it.

**Test.** `TestALeaversPinIsReleasedThoughTheStoreGoesBackToAnotherKey` replays the seed, and is expected to fail. The simulator's check is unchanged.
