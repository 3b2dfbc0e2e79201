# GF6: closing once saved lost words

**Found by** the tester of the core. The designer of mends found the same with a hot pin.

**How it showed.** A returning writer closed the program once it said that all was saved. A co-editor's saved words in an inline node were gone.

**Cause.** A cold laptop was saved before it had read anything, and so was any laptop that owed a confirmation, for its whole backlog. A cut then took the entries that it had to mend by.

**Fix.** A laptop [reads before it pushes](../reading-before-pushing.md). One that owes a confirmation pushes only up to that, and does not say that those edits are saved until it has read.

**Cost.** A cold laptop is saved after its thaw and its graft, where it took only the graft.

**Tests.** `TestAReturnerMayCloseOnceItIsSaved`, `TestALaptopThatOwesAConfirmationPushesNothingBehindItUnread`.
