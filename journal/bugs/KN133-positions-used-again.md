# KN133: a resumed snapshot used positions again

**Found by** the developer who gave histories their ids, by reading.

**How it showed.** A machine went back with its memory, and others wrote past a laptop's position before its clock jumped. That laptop put the new entries on top of its lost ones, and its saved words never came back.

**Cause.** Nothing in such a machine knows, and an answer by log was checked only by its position.

**Fix.** That answer carries 8 bytes of the ledger's hash, which the owner has anyway. A laptop that comes to another reloads. Its own row then shows what is missing, and it falls back.

**Cost.** 8 bytes in an answer, and one hash of the ledger when a laptop reconnects. Nothing for a keystroke.

**Test.** `TestALaptopNoticesThatItsPositionWasUsedAgain`, with an owner that restarts in its old term. No real machine was resumed.

**What is left.** No recovery begins, so text whose author never returns is not brought back by those who only read it.
