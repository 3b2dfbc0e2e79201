# EZ6: typing at a suggested move's edge strayed

**Found by** the fourth law of `web/test/laws.test.ts`: in 2 of 1,500 fresh histories, and once in CI at seed 18. No seed repeated it.

**How it showed.** A letter that a co-editor had typed did not end after its neighbour. None was lost.

**Why it did not repeat.** The law let Ben's network go once Ann's *page* had made her move. On a busy machine his typing reached her engine first. Forcing that order gave
CI's failure letter for letter. Wrong guesses were the order in the log (150 histories read the same either way) and the replicas' ids, which never decide between just two writers.

**Cause.** The engine took the typing along with the passage, but the page had marked only the letters that it showed. So Reject left the others at the new place.
CI's history also had two writers insert at one place, where either order is right.

**Fix.** What goes along with a suggested move gets that move's marks. The laws now wait for both engines and for Ann's receipt, and their ids and their minute are fixed.
Six runs at once gave the same history for each seed.

**Cost.** A mark for each stretch that crosses a move.

**Test.** "typing that Ann's engine has, and her page has not, follows her move", in that file.
