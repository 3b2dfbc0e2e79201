# Attacking returns

A second reader went over [the work on returns](returns-at-full-size.md), which had left two open bugs.

## RT1: the mend was wrong, and the drop only showed it

Ann moves ` fox` twice, while Ben, offline, starts a paragraph after it. His mend took that paragraph out of her last move. It then fell to her first one, which showed nothing else, and so looked like a moved paragraph that should stay.

    at first     ¶A fox¶One¶Two
    it read      ¶A¶One¶New¶Two fox     where the word had only been on its way
    it reads     ¶A¶New¶One¶Two fox

That needs no drop, no cold pin and no race. A drop of the first move in fact gave the *right* text, and the check saw only that the two differed. So 12 in 21,899 drops understated it: every such story went wrong.

| option | verdict |
| --- | --- |
| The service names no spent moves while laptops return. | A writer with every pin does not ask, and an answer is used a cut later. It would also have kept the wrong text. |
| Take the inquiry out again. | The fault stays, for the same reasons. |
| **The mend also releases the paragraph from each move of that side which shows nothing.** | A spent move shows nothing, so the mend gives it no text, and its drop makes no difference. It is the same edit, with more ranges. |

A move that Ben had seen is not of that side, so his paragraph still goes back to it. The random histories had counted a differing drop beside a fresh release, and not failed. That exception is gone.

## RT2: the checker was wrong

Ann and Ben both delete a letter. Ben undoes, and then redoes. Neither changes his screen, since Ann's deletion stands. When she undoes, the letter stays away, as his redo has asked.
The player learnt what an undo or a redo means to remove from what that writer's steps had brought *to the screen,* so it missed this one. It now also counts the letters of a deletion that the writer has taken back.
That is as strict: such a letter must now be gone, where before it had to be there. Nothing was lost.
