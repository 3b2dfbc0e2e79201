# RE6: an image whose connection went silent waited ten minutes

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** A laptop changed networks during an upload. Its text was saved after 0.7 s, and the image after ten minutes.

**Cause.** The request knew nothing of the connection for edits, and had only its own deadline.

**Fix.** A call is given up after 5 s without progress if the laptop has connected anew since it began, and otherwise after
30 s ([RE5](RE5-large-image-on-a-slow-link.md)). The Go client also closes its idle connections, and stops when it is taken offline.

A page cannot close its idle connections. In a first attempt Chromium tried each dead one for a doubled 30 s, and took two
minutes. Now each of the next six calls is given up after 5 s, until one is answered. That can still take a minute in all.

**Tests.** `TestAnImageIsSentSoonAfterItsConnectionHasGoneSilent` in `client`, and `web/test/slow/links.test.ts`.
