# KN130: confirmed writes were not yet archived

**Found by** the tester who recorded calls under faults.

**How it showed.** A lost cluster took the last seconds' imports, versions and images, which no laptop brings back. The guarantees said so.

**Cause.** The API confirmed writes at once, and faster than a partition could upload them, with a request for each image.

**Fix.** A write through the API waits for the archive, which also slows its writer. Small images share packs. See [the decision](../confirming-once-archived.md).

**Cost.** A write takes a pass longer.

**Test.** `TestAWriteIsAnsweredOnceItIsArchivedOrElseSaysSo`.

**A slow archive (open).** At 500 ms a request, 80 images of 256 kB in one partition take 6.1 s, since eight are uploaded at a time. With 32 at a time they took 2.9 s.
That only moves the size of burst that is too much, and has four times as many reads compete with keystrokes, which we could not measure. So it was not kept.
`TestABurstOfImagesReachesADistantArchiveInTime` is expected to fail.
