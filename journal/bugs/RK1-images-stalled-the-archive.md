# RK1: many images stalled the archive

**Found by** the tester who recorded calls under faults.

**How it showed.** A lost cluster cost 20 s of confirmed writes, in other books too.

**Cause.** The API confirmed writes at once, and faster than a partition could upload them, with a request for each image.

**Fix.** A write through the API waits for the archive, which also slows its writer. Small images share packs. See [the decision](../confirming-once-archived.md).

**Cost.** A write takes a pass longer.

**Test.** `TestAWriteIsAnsweredOnceItIsArchivedOrElseSaysSo`.
