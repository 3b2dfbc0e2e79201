# OT6: a missing archive looked new

**Found by** the tester of the operator's tools.

**How it showed.** A replaced machine whose volume was not mounted served an empty store, and revoked tokens worked.

**Cause.** A missing directory listed as empty, and each upload made whatever directories it needed.

**Fix.** The directory is never made. Once it has held an archive, it is out of reach whenever it holds none, and each call works through a handle on the directory that it has checked. In a bucket too, a pass counts only if the manifest before is still there.

**Cost.** The operator makes the directory. One more request for each pass, beside the upload of its manifest.

**Test.** `TestAPlaceThatIsOutOfReachIsNotAnEmptyOne`, `TestAPassDoesNotCountInAPlaceThatLacksTheOneBefore`.

**A second fix.** To empty disks, a bare mount point is just like the directory of a first installation, so nothing can be done then. But it can be seen earlier, while it is mounted.
No archive is begun at a mount point now: `stet status` fails, and asks for a directory inside. `TestNoArchiveIsBegunAtAMountPoint`.
An archive that 1.2 began at one goes on, and is at risk until it is moved into a directory.

**A third fix** uses the one record that a replaced machine has. A directory that holds no archive is out of reach if `/etc/fstab` lists it and nothing is mounted there.
So is one that a mount unit of systemd names. Mounts by hand or by a script are not seen, so those stay open. `TestAListedMountPointThatIsBareIsNoNewArchive`, `TestABareMountPointOfAUnitIsNoNewArchive`.
`TestABareMountPointThatIsNotListedIsNoNewArchive` is expected to fail. It can pass only once a new archive must be asked for.
