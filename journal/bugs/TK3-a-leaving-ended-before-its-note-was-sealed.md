# TK3: a leaving ended before its note was sealed

**Found by** a tester of the fix for [SX6](SX6-a-leaver-waited-for-another.md), on real processes.

**How it showed.** Ann left and closed her laptop, online throughout. After a restore she had no access, and Ben waited for her though she connected. That was listed as what was left of SX6,
but it was the usual outcome. SX6's test had been changed to reconnect until the note was sealed, and its old body failed 8 runs of 20.

**Cause.** `Leave` returned before the server had answered the note, and closing does not wait for the network. A plain note cannot be vouched for once access is lost.

**Fix.** Go's `Leave` and JavaScript's `leave` wait until the sealed note has come. They stop waiting, and succeed, if the connection ends, if the server is of 1.0, or after 10 s.

**Tests.** `TestALeavingEndsOnlyOnceItsNoteIsSealed` in client, and its like in `web/test/node.test.ts`. `TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftAndLostAccess`
just leaves and closes again.

**Cost.** A leaving takes one or two more round trips, and at worst 10 s more.

**Attacked.** On real processes the case now passes, also if the program exits without closing. The wait ends promptly at a server of 1.0, a paused server, a close, going offline or a cancelled context.
A tester found two holes and a new bug. On a line of 250 to 300 ms, a keep-alive's Pong is taken for a server of 1.0, so nothing waits (TR1). A laptop that leaves 100 manuscripts at 150 ms and closes stores
no sealed note (TR2). In JavaScript, a `leave` that still waits removes an image that was saved after the manuscript was opened again (TR3).
`TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftAndLostAccess` allowed 20 s then, where it had allowed 2 s. Its old body, with 2 s, passed 40 runs of 40.
It has its 2 s and its read-only token again, beside the case without any access. [TR1](TR1-a-pong-was-taken-for-release-1.md), [TR2](TR2-many-leavings-kept-no-sealed-note.md) and
[TR3](TR3-a-late-leaving-removed-new-images.md) are fixed, and the 10 s now count from the last answer to any note.
