# VC2: a slow link never saved beside a typist

**Found by** the reviewer of [reading before pushing](../reading-before-pushing.md), with which it came.

**How it showed.** A laptop with one offline move, on a round trip of 2 s, was not saved for as long as a co-editor used Backspace anywhere. On a thin uplink, a backlog was sent five times.

**Cause.** The waits for its Vouch and for its claim were both shorter than its link needed, and never grew.

**Fix.** A Vouch is awaited for as long as the laptop is sending, and 10 s more. Once a claim has run out, the laptop reads once and is logged. Only for an inline node does it go on claiming, twice as long each time.

**Cost.** The case is saved after 11 s, where release 1.4 took 7. Such a laptop's merge can be left partly mended, if it also loses its connection just then ([RT1](RT1-pushed-unread-and-gone.md)).

**Tests.** `TestAMoveIsSavedOverASlowLinkWhileACoEditorDeletes`, `TestAnInlineNodeIsSavedOverASlowLinkWhileACoEditorTypesInIt`.
