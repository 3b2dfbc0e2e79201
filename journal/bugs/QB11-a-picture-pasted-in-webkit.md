# QB11: a picture pasted in WebKit was never stored

**Found by** the tester of the clients.

**How it showed.** The book got a dead `blob:` address, with no notice.

**Cause.** WebKitGTK offers the paste no data, and inserts the picture itself.

**Fix.** Such a picture is drawn on a canvas, since the page's policy forbids fetching it, and stored as a PNG. If that fails, the writer is told to add its file.

**Cost.** None is known.

**Test.** `web/test/browser-quirks.test.ts`.
