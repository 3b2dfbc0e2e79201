# BL6: RE2 remained for laptops of 1.0

**Found by** somebody attacking the fix for RE2.

**How it showed.** After a restore, the client of 1.0 sent 7.9 MB for ten states of 0.3 MB each, at 320 kbit/s, since the owners gave
them up as stalled. With more books [none arrives](RE2-offers-on-a-slow-uplink.md).

**Cause.** Only the new laptop took turns with its offers.

**Fix.** The relay passes on one request for an offer at a time. The turn ends with the offer's last
part, a refusal, a new ask, the channel's closing, or 30 s without a part.

**Tests.** `TestALaptopIsAskedForOneOfferAtATime` in `client`, and "a laptop of 1.0 gives ten books back…" in `web/test/slow/links.test.ts`.

**Cost.** After a restore, each manuscript of a laptop takes at least one round trip by itself.
