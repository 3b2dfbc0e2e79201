# TC4, TO1: a laptop that had saved a second ago was retired as silent

**Found by** a tester of the operator's tools and a tester of the core, independently, on real processes.

**How it showed.** A laptop stayed connected to a manuscript that took no cut, went offline, and missed one. `stet retire --silent-days` retired it at once.
It fell back, and a paragraph was there twice.

**Cause.** Silence was counted from the laptop's last grant. That was refreshed only for pins that can expire.

**Fix.** Every connected writer's grant is refreshed, each six hours. Silence counts from twelve hours after the last grant, or from the first cut that the laptop
has missed and the ledger still lists, whichever is earlier. It cannot have been connected after either. No grant is refreshed while writers wait after a loss, since a later owner would take that for the end of the wait.

**Tests.** `TestALaptopThatHasOnlyJustGoneIsNotRetiredAsSilent` in internal/api, and `TestALaptopWhosePinNeverExpiresIsSilentOnlyOnceItHasGone` in the player.

**Cost.** One small entry each six hours, for each connected writer of a manuscript without cuts. A laptop is retired up to twelve hours later.
Time that a laptop spent connected to an owner of 1.0 was never recorded, and still counts as silence.

**Attacked.** The first case passes on real processes. The six hours were not waited for. A build that refreshes every second ran for eleven minutes under load, with kills, pauses, retirements and restores,
and nothing broke. By reading, a laptop that is connected with a token that may only read is not refreshed, and still counts as silent.
