# OT4: an unmounted archive confirmed deletions

**Found by** the tester of the operator's tools.

**How it showed.** A restore undid a deletion and a revocation that had been confirmed while the share was away.

**Cause.** A missing directory listed as empty, and each upload made whatever directories it needed.

**Fix.** The directory is never made. Once it has held an archive, it is out of reach whenever it holds none, and each call works through a handle on the directory that it has checked. In a bucket too, a pass counts only if the manifest before is still there.

**Cost.** The operator makes the directory. One more request for each pass, beside the upload of its manifest.

**Test.** `TestAPlaceThatIsOutOfReachIsNotAnEmptyOne`, `TestAPassDoesNotCountInAPlaceThatLacksTheOneBefore`.

**Not solved.** To empty disks, a bare mount point looks like a new archive. So the guide says to use a directory inside the share.
