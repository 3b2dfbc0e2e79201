# QA4: a laptop that waited for quota was retired as silent

**Found by** the tester of the core.

**How it showed.** Under `--pin-limit` it fell back, though it had asked every 30 s.

**Cause.** Its confirmation was behind the refused edit, so each ask got ConfirmFirst. That logged nothing, and it counted as unseen.

**Fix.** That answer renews the grant that the laptop already has. Its text still stops following until the edit fits: a writer may catch up only
once it pins the newest cut, and it has no third pin.

**Cost.** One small entry for each such ask.

**Test.** `TestALaptopThatCannotConfirmIsNotTakenForSilent`.
