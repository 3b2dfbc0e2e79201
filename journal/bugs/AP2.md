# AP2: a book's revision fell after a restore

**Found by** the tester of the HTTP API, and the checker of clients' requests as RN6.

**How it showed.** The feed gave 5, then 108 once a laptop was back, then 17 for the next edit. A follower ignored that, and a deletion too.

**Cause.** The revision was the index of the last change, which after an adoption is an index of the lost log.

**Fix.** A revision is an index of this log, and the Adopt entry stands for an adopted state's last change. Ledgers fold as they did.
Webhooks give the index of the last change too, and no longer that of the commit's end.

**Cost.** An adoption shows in the feed even if it has changed no text.

**Test.** `TestARevisionRisesWithEveryChange`, in the player's random restores.
