# KN103: a tab showed a text that no replica had

**Found by** the audit, once it demanded again that every reading of a tab matches a replay.

**How it showed.** In `stetlab audit --web web --rate 20 --seed 9023`, on a busy machine, 61 of 1,107 readings matched none. We compared 21 with the nearest
replay. All were taken just as the tab's last edit was acknowledged. They had the tab's own edits, but lacked some that the laptop's other tab had made before those.

**Cause.** A page gets one update at a time. While the engine awaited the answer to one, it still acknowledged edits. The page then showed an older text with its own
edit in it, though that edit had been made to a newer one. We had guessed that the judge lacked some new kind of edit. It did not, and is unchanged.

**Fix.** Every acknowledgement goes out with the next update, as that of an undo did. A page that has put updates off, as during a composition, does not wait.
The same command then passed, with 1,254 readings, 727 of them at an acknowledgement.

**Cost.** While others' edits are arriving, an acknowledgement can wait for one more round trip to the page, and in a tab without the engine for one more write.
The key shows at once, and is stored and sent as soon as before.

**Test.** `web/test/crossing.test.ts`.
