# YE2: carrying words takes off a verdict that was given after the merge

**Found by** a tester of the fix for [YC4](YC4-carried-typing-was-struck-out.md), on real laptops. That fix caused it.

**How it shows.** Ben, offline, suggested words in a passage that Ann moved. After the merge she rejected them. He then chose *Carry it there*, and they were an open suggestion again.
Plain words whose deletion she had accepted came back as plain text. Nothing is lost. Before that fix they stayed hidden.

**Cause.** `Unjudged` says only that the typing had no verdict before the merge. `toCarry` then takes off whatever verdict it has when it is carried.

**Fix.** Set `Unjudged` only if the merge itself gave the typing a verdict. Both cases are then right on real laptops, and the test below and YC4's pass.

**Test.** "typing that is rejected after the merge does not show again by being carried", in `web/test/strays.test.ts`, fails without it.

**Attacked.** On real laptops, by another tester. Both cases and their controls are right. In 600 random pairs of offline histories, 133 of them with an offer, carrying lost no word, and gave the same text and kinds of mark as before this fix.
Those pairs give no verdict after the merge.
