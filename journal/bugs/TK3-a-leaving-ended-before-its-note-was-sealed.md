# TK3: a leaving ended before its note was sealed

**Found by** a tester of the fix for [SX6](SX6-a-leaver-waited-for-another.md), on real processes.

**How it showed.** Ann left and closed her laptop, online throughout. After a restore she had no access, and Ben waited for her though she connected. That was listed as what was left of SX6,
but it was the usual outcome. SX6's test had been changed to reconnect until the note was sealed, and its old body failed 8 runs of 20.

**Cause.** `Leave` returned before the server had answered the note, and closing does not wait for the network. A plain note cannot be vouched for once access is lost.

**Fix.** Go's `Leave` and JavaScript's `leave` wait until the sealed note has come. They stop waiting, and succeed, if the connection ends, if the server is of 1.0, or after 10 s.

**Tests.** `TestALeavingEndsOnlyOnceItsNoteIsSealed` in client, and its like in `web/test/node.test.ts`. `TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftAndLostAccess`
just leaves and closes again.

**Cost.** A leaving takes one or two more round trips, and at worst 10 s more.
