# AU15: an image that was stored during a deletion outlived it

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** A large image's PUT overlapped a DELETE, and the next manuscript of that name had the image.

**Cause.** The manuscript's existence was checked only before the upload.

**Fix.** `Put` checks again after its chunks, just before the conditional append that makes the image whole. If that check passes,
the deletion's listing comes later, and finds the chunks.

**Test.** `TestAnImageDoesNotOutliveItsManuscript`, in internal/e2e.

**Cost.** One more call to the owner for each new image.
