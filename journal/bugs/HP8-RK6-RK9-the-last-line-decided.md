# HP8, RK6, RK9: the order of lines decided a thread's state

**Found by** the tester of a publisher's backend, and the tester of the riskiest code.

**How it showed.** A reopened thread resolved itself. An offline reply was buried under a resolving. A remark that was reworded twice was there twice.

**Cause.** Lines that are written apart have a random order, and none said what it had seen.

**Fix.** A reopening is stored unless the last such line is one. A resolving lists the remarks that it saw, and counts only if that is all of them. A rewording signs its time, and the later wins. Lines without these fields read as before. An import's resolving does not have the list yet.

**Cost.** Nine bytes for each remark, in a resolving. Release 1.2 shows a new rewording as unverified.

**Tests.** `threads/crossed_test.go`.
