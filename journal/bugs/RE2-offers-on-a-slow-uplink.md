# RE2: after a restore, a laptop with many books on a slow uplink never got one adopted

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** Twenty states that needed three minutes at 400 kbit/s had taken 178 MB after an hour, and none had arrived.

**Cause.** Each offer queued its own window on the one link. So each part waited behind all the others, and the owner
gave every offer up as stalled.

**Fix.** An offer needs the same turn as a long answer ([RE1](RE1-many-books-never-catch-up.md)), so there is one at a time.

**Test.** `TestALaptopOffersManyBooksOnASlowLink` in `client`: 3 min 18 s, and 9.0 MB.

**Attacked.** With the client of 1.0 ([BL6](BL6-offers-of-old-laptops.md)), and with connections that break before an offer begins ([BL5](BL5-two-broken-connections-hid-a-loss.md)).
