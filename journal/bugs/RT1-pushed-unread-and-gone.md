# RT1: edits that had to be pushed unread are not always mended

**Found by** the seeded test of [returns](../reading-before-pushing.md). It is what is left of X27, QQ5 and GF2, and is open.

**How it shows.** A laptop reads a cut while it has unsent edits, and loses its connection before they are logged. A co-editor's edit crosses them, and another cut comes.
The laptop returns, pushes, and loses its connection again before it has read. If it then stays away for some cuts, or the owner changes, its merge is only partly mended. An inline node can lose the co-editor's words.

**Cause.** Such a laptop holds two pins, and needs a third to read the present. So its edits are logged before it reads, and only the entries around them can tell it what they crossed.

**Tried.** It no longer says that it is saved until it has read. Cuts wait for it, for ten minutes or until deleted text must go, and a cold pin is thawed for it again.
Waiting longer would break erasure. A third pin needs a new ledger and protocol. An engine that merged inline nodes itself would end the loss, though not the rest.

**Test.** `TestALaptopThatHadToPushUnreadMendsAfterMoreCuts`, which is expected to fail.
