# NB4: a commenter's old pin stayed for good

**Found by** somebody whose role is not recorded.

**How it showed.** A commenter who had read a lost log returned during the recovery. She then held two pins, and one never moved again, so deleted text was kept.

**Cause.** Such a laptop goes on under a new key. Nothing released the pin of the old one.

**Fix.** It notes a farewell for the old key, which it repeats like any other. A crash just between storing the new key and the note still leaves the pin to the operator.

**Test.** `TestACommenterLeavesNoPinUnderHerOldKey`, in client.

**Attacked.** A tester ran a real server with Go laptops. Commenters joined before and after the backup, restarted, left, and met a second restore. In eight such plots
and 19 random runs, no pin stayed and no comment was lost. Without the fix, pins stayed in all three plots that were tried. Browsers, and a crash between the key and the note, were not tried.
