# RS7: Go's Leave waited for ever if the manuscript was deleted just then

**Found by** somebody whose role is not recorded.

**How it showed.** The service let the laptop go, and the manuscript was deleted before the laptop had asked about its images. `Leave` never returned.

**Cause.** The laptop took each 404 for that of a manuscript which its next edit would create, and no longer synced, so it never heard of the deletion.

**Fix.** Once it has left, the service's 404 is final, as in JavaScript. Images that had been saved go with the manuscript. If one was never sent,
`Leave` fails, and it stays until `Discard`.

**Test.** `TestLeaveEndsThoughTheManuscriptIsDeletedMeanwhile`, in client.

**Cost.** None.
