# BL4: any 404 destroyed the unsent images of a manuscript that had been left

**Found by** somebody attacking the fix for ED5.

**How it showed.** A proxy answered 404 for the API. `leave` resolved, nothing was unsent, and the image was nowhere.

**Cause.** [ED5](ED5-images-of-closed-manuscripts.md)'s fix took a 404 to mean that the manuscript was deleted. A proxy says the same,
and so does a restored service that has yet to get the manuscript back.

**Fix.** Only `discard` destroys an unsent image, as with edits and as in Go. A 404 without the service's own error is tried again.

**Tests.** "a 404 from…" and "the unsent image of a deleted manuscript…" in `web/test/storage.test.ts`.

**Cost.** `leave` rejects if the service will not take an image, though the text has gone. The name stays in `unsent`.
