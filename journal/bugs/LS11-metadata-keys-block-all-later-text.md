# LS11: keys beyond the 96th held up a laptop's text (KN126)

**Found by** the tester of laptops' storage.

**How it showed.** Four laptops set 32 keys each offline. The fourth never saved again.

**Cause.** As LS8.

**Fix.** On catching up, the laptop empties each edit whose key has no room, and quotes it in a `dropped` notice. The stamp stays, so the text behind it merges exactly, as it would not in a fallback.

**Cost.** None.

**Test.** `TestKeysThatHaveNoRoomHoldUpNoText`.
