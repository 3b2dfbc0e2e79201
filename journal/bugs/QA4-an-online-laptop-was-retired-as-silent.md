# QA4: a laptop that waited for quota was retired as silent

**Found by** the tester of the core.

**How it showed.** Under `--pin-limit` it fell back, though it had asked every 30 s.

**Cause.** Its confirmation was behind the refused edit, so each ask got ConfirmFirst. That logged nothing, and it counted as unseen.

**Fix.** The owner renews such a laptop's grant when it renews those of its followers. Its text still stops following until the edit fits: a writer may catch up only
once it pins the newest cut, and it has no third pin.

**What failed.** At first every ConfirmFirst logged the renewal. The audit then met grants of old cuts in plain use, which the protocol had ruled out.

**Cost.** One small entry in each half of the pin's lifetime, or in six hours.

**Test.** `TestALaptopThatCannotConfirmIsNotTakenForSilent`.
