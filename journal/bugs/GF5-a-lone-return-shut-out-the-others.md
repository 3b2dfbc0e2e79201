# GF5: a lone return shut out the others

**Found by** the tester of the core.

**How it showed.** A cold laptop returned to a book that had outgrown `--cut-memory-mib`, while nobody else was online. From then on its co-editors could not save.

**Cause.** It pushed before its thaw had failed. With no follower, its edits were logged without a graft, so every co-editor needed that thaw too.

**Fix.** A laptop [reads before it pushes](../reading-before-pushing.md). One that cannot goes through a batch even if it is alone, which is refused if the text is too heavy. That refusal is now reported to the operator too, as a thaw's is: a test had once failed because the graft was refused first.

**Cost.** A lone laptop is saved only after its thaw.

**Tests.** `TestALoneReturnToAHeavyBookShutsNobodyOut`, `TestALaptopIsToldIfColdPinsAreTooHeavyToThaw`.
