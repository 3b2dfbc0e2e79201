# OT6: a missing archive looked new

**Found by** the tester of the operator's tools.

**How it showed.** A replaced machine whose volume was not mounted served an empty store, and revoked tokens worked.

**Cause.** A missing directory listed as empty, and each upload made whatever directories it needed.

**Fix.** The directory is never made. Once it has held an archive, it is out of reach whenever it holds none, and each call works through a handle on the directory that it has checked. In a bucket too, a pass counts only if the manifest before is still there.

**Cost.** The operator makes the directory. One more request for each pass, beside the upload of its manifest.

**Test.** `TestAPlaceThatIsOutOfReachIsNotAnEmptyOne`, `TestAPassDoesNotCountInAPlaceThatLacksTheOneBefore`.

**Not solved.** To empty disks, a bare mount point looks like a new archive. So the guide says to use a directory inside the share.
