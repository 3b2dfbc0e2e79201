# QB3: Firefox resumed saving up to a minute after an outage

**Found by** the tester of the clients.

**How it showed.** After outages of 95 and 130 s it saved again after 4 to 57 s.

**Cause.** Firefox delays each WebSocket to an address that keeps failing.

**Fix.** After four failed dials, Firefox's engine dials only once a fetch has been answered, or after 65 s. The same outages now end after 1 and 2 s.

**Cost.** One small fetch for each connection, in Firefox, to learn whether fetches get through.

**Test.** `web/test/probe.test.ts`. The tester's case was run in Firefox, which CI lacks.
