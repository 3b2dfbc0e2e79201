# BI7: common words that moved in a file lost their unshown marks in silence

**Found by** somebody attacking the fix for FI5.

**How it showed.** "and he" had a colour, and was moved in Markdown. The colour was gone, and nothing was listed.

**Cause.** Moved words were known only by a word or passage that occurs once.

**Fix.** It is also listed when all the deleted words under an unshown mark, or the word before an unshown node, are inserted
elsewhere.

**Test.** `TestCommonWordsThatMoveWithoutTheirUnshownMarkAreListed`.

**Cost.** A marked word that is deleted, and happens to be typed elsewhere, is listed too.
