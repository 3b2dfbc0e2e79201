# LS7: a book that was being left opened, but refused every edit

**Found by** the tester of laptops' storage.

**How it showed.** Left offline and opened again, it was read-only, and failed once online.

**Cause.** Leaving could not be taken back.

**Fix.** In JavaScript, opening takes it back until the Leave is queued, and `leave` rejects. In Go an edit takes it back, unless a call of `Leave` is waiting.

**Cost.** None.

**Test.** "opening a manuscript takes back…" in `web/test/jams.test.ts`; `client/staying_test.go`.
