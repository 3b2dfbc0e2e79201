# X27, QQ5: edits that were saved unheard

**Found by** earlier testers; see [X27](X27-cut-and-paste-dropped-marks.md) and [QQ5](QQ5-QQ8-a-new-break-had-a-stale-path.md).

**How it showed.** A laptop lost its connection just after sending, and caught up from a snapshot. A co-editor's words in an inline node were gone, a new paragraph parted a cell, or a merged cell miscounted its rows. An import could replace words that were being typed in an inline node.

**Cause.** The owner logged a push whatever its laptop had read. A snapshot with both edits has no second side to mend by.

**Fix.** The owner [sends back a push that crosses something unread](../reading-before-pushing.md). An import cannot mend, so it is planned again if it crosses a change to an inline node.

**Cost.** One more round trip for a follower's push that crosses. While a laptop has a claim, pushes that cross its own wait for up to 3 s.

**Tests.** `TestAnInlineNodeKeepsWordsThatAnUnheardEditHidesInASnapshot`, `TestANewParagraphStaysInItsCellIfItWasSavedUnheard`, every story of `crossingIn`, which is now also played unheard, and `replica/sent_back_test.go`.
