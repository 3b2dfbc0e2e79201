# LD5: a withdrawn key could work for more than five minutes

**Found by** a developer who read the tests behind the promises.

**How it showed.** D91's tests always prompted a fetch with a new key. One that did not found the old key good after five minutes.

**Cause.** Five minutes were waited after a pause of 2 s, and the fetch itself may take 20.

**Fix.** The keys are fetched every four minutes.

**Test.** `TestAWithdrawnKeyStopsWithinFiveMinutes`.

**Cost.** None to speak of.

**Attacked.** By reading: the pause, the wait and two slow requests add up to 262 s. Nothing came of it.
