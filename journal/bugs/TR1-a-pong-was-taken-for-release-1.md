# TR1: a keep-alive's Pong was taken for a server of 1.0

**Found by** a tester of the fix for [TK3](TK3-a-leaving-ended-before-its-note-was-sealed.md), on real processes.

**How it showed.** On a line of 250 to 300 ms, a leaving did not wait for its note to be sealed. So TK3 was not fixed there.

**Cause.** Any empty Pong that came before the epoch was taken as 1.0's answer to a farewell. But a laptop that has waited 200 ms for its Leave's answer sends a Ping, whose Pong is empty too.

**Fix.** The connection counts its empty Pings and Pongs. Only a server of 1.0 can send more of the second than it has had of the first.

**Test.** `TestOnlyAPongThatNoPingAccountsForEndsTheWaitForASeal`, in replica.

**Cost.** None, beyond TK3's.

**Attacked.** On real processes the note is sealed at 210, 250 and 300 ms in Go, and at 250 and 300 ms in JavaScript. At a server of 1.0, 30 leavings end within a second. Nothing was found.
