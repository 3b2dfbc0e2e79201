# FI24: an embedded image was stored cut short

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** Base64 that was wrapped with a tab or `%0A`, or not padded, gave part of the image.

**Cause.** The decoder's error was ignored.

**Fix.** It is decoded as browsers do, and any other error is listed as a loss.

**Test.** `TestAnEmbeddedImageIsKeptWholeOrReported`.

**Cost.** None.
