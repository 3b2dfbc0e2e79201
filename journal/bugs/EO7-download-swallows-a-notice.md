# EO7: `download` used up a notice

**Found by** the tester of the clients.

**How it showed.** A returning laptop's title replaced another. After a `download`, nobody was told.

**Cause.** The engine forgot a notice once any session had been sent it, though that might have no listener.

**Fix.** Every notice waits until a page says that a listener has had it, as a fallback's did already.

**Test.** `web/test/ready.test.ts`, "a notice waits for a listener…".
