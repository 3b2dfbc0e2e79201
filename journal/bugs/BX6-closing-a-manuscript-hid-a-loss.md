# BX6: closing a manuscript twice could hide a loss of saved edits

**Found by** somebody attacking the fix for BL5.

**How it showed.** By reading. An offer can wait for minutes behind another book's transfer, and the engine gives up a visit after one.
After two such closings the owner no longer asked for proof, so the laptop would fall back as in [BL5](BL5-two-broken-connections-hid-a-loss.md).

**Cause.** BL5's fix took every closing of a channel for a refusal to offer. Only a leaving laptop of 1.0 means that.

**Fix.** A laptop of this release says in its Close frame that it declines nothing. One of 1.0 cannot, but it offers as soon as it reads the
request. So the relay sends a Ping with the request, and takes a Close for a refusal only after the Pong: not while the request is held back, or on its way.

**Tests.** `TestALaptopThatOnlyClosesAManuscriptIsStillAskedForProof` and `TestALaptopOfRelease1DeclinesOnlyWhatItHasRead` in `client`.

**Cost.** One byte in that frame, which 1.0 ignores, and a Ping for each request.

**Attacked.** The real client of 1.0 sent its Leave into a dead line, and the server came back with an old disk. It left after 67 s, which fits two
refusals with its pauses of 30 s, and held no pin. That is too slow to keep as a test.
