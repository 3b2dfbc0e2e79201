# RE5: a large image never passed a slow link, and blocked the others

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** Below 35 kB/s a laptop sent an image of 10 MiB again and again, and never the small one behind it.

**Cause.** The server's deadlines, in both directions, and both clients' were for the whole body.

**Fix.** All four are for progress: 30 s without a byte. The system's buffers can make a very slow link look silent, so a
client doubles its patience each time that it gives up. A browser uploads with `XMLHttpRequest`, since its `fetch`
shows no progress. An upload that is given up still begins again from its start.

**Tests.** `TestALargeImageIsSentOnASlowLink` and `TestALargeImageIsFetchedOnASlowLink` in `client`. `web/test/slow/links.test.ts`
checks under Node and Chromium that an upload of 40 s is made once; the old limit of five minutes would pass that too.
